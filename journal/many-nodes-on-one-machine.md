# Eighty nodes on 32 cores

## Problem

An action of 4 KiB cost 13 to 15 ms of CPU at 2 x 40 nodes, and 2.5 ms at 2 x 3. The machine [saturated](periodic-messages.md) below 3,000 actions/s. One `perf` run each, on a shared machine:

| Per action | 2 x 3 at 3,000/s | 2 x 40 at 1,000/s |
| --- | --- | --- |
| CPU, ms | 2.3 | 15.0 |
| Context switches | 17 | 183 |
| Migrations to another CPU | 2.4 | 109 |
| Applying entries, ms per replica (six and ten replicas) | 0.024 | 0.036 |
| Sending, receiving and TLS on the loop, ms | 0.6 | 3.4 |
| The runtime's scheduler and monitor, ms | 0.2 | 3.0 |

There are 2.3 to 3 times the messages, because a shard has five replicas and a node is rarely its own callee. And each costs twice as much, because almost none shares a wakeup,
and most wakeups land on another CPU. At 6,000/s, with 52 switches, the same action costs 3.9 ms.

**Roofline.** The protocol needs about 40 messages. A loopback write costs 27 µs and its read with TLS about as much, which makes 2.2 ms. With the 1 ms of a saturated small cluster, that is 3.2 ms.
The generator, the proxy and the kernel's threads take 6 of the 32 cores at 6,000/s, which leaves 4.3 ms.

## Choice

If the nodes outnumber the CPUs, and there are at least eight, `serafin dev` starts each node on a block of four CPUs, with `SCHED_BATCH` and a timer slack of 1 ms.
A receiver then no longer preempts its sender, which finishes its pass first. **This is a gain of the local cluster, not of the server.** A node on its own machine is unchanged.

## Options

One run of 3 s each, soon after the start, on two idle VMs. The second also has the [loop's timers and direct writes](loop-timers.md). "Huge" is [huge pages](huge-pages.md).

| Variant | Rate | p50 / p99 of actions with a file, ms | CPU, ms |
| --- | --- | --- | --- |
| First VM: none, twice | 2,000 | 78 / 395, 56 / 116 | 10.9, 10.2 |
| Huge | 2,000 | 51 / 106 | 10.9 |
| One CPU per node | 2,000 | 48 / 975 | 9.8 |
| Blocks of four | 2,000 | 46 / 65 | 9.2 |
| Batch, slack | 2,000 | 47 / 64 | 9.2 |
| One CPU, batch, huge | 2,000; 4,000 | 42 / 82; 52 / 93 | 7.5; 5.3 |
| Second VM: blocks of two, huge | 3,000 | 72 / 475 | 7.4 |
| Batch, huge | 3,000 | 54 / 73 | 7.1 |
| One CPU, batch | 3,000 | 50 / 1,880, and 5 failed | 6.6 |
| Blocks of four, batch, huge | 3,000; 6,000 | 53 / 83; 977 / 3,035 | 6.6; 4.0 |
| Blocks of two, batch, huge, slack | 3,000; 6,000 | 53 / 80; 584 / 1,725 | 5.5; 3.9 |

One CPU per node has the best median and the worst tail, since a node cannot leave a CPU that something else occupies. Blocks of four leave room for that, and equal a node's `GOMAXPROCS`.

At 2 x 3 nodes, batch saved 1 to 4% and slack 0 to 5%. Neither is the server's default: on a machine with few cores both delay the hand-offs of an action.

**Wrong guess.** I expected the messages to be the lever. No run changed their number.

## 2 x 100 nodes do not settle on 32 cores

`serafin dev --nodes-per-site 100` of release 0.3 ran without requests for 150 s, beside other clusters that had a load average of about 60. All 200 nodes served after 32 s. From then on no core was idle,
the load average rose from 300 to 1,560, and the cluster never became ready. The logs had 3.7 million changes of a node's liveness, about 130 per node and second, and 145,000 verdicts that a node is degraded.
An earlier run on an otherwise idle machine was not in sync after 80 s either.

So late heartbeats make nodes count as down, and each change causes more work on the same cores; which work dominates was not profiled. This is K37 with six nodes per core, and it sustains itself without any load.
Neither the idle cost nor a failover could be measured at this size. Release 0.2 was not tried. Untried remedies: a silence timeout that grows with the node's own scheduling delay, and batching the reactions to liveness changes.
