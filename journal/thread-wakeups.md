# Where the CPU goes: wake-ups

`first-working` is commit 62c768d7604f, the first that runs the whole job. Later versions are measured against it.

## Problem

At 3,000 actions/s `first-working` used 3.7 to 3.9 ms of server CPU per action, the same as the
[baseline](load-generator.md#what-the-checks-found-first) and ten times the initial estimate.
Eighty idle nodes used a whole core. All figures are from 32-vCPU AMD EPYC virtual machines.

`perf` on one node at 3,000 actions/s: 46% in the kernel, of which 24 points in `finish_task_switch` and the wake-up's
spin lock; 14,000 context switches per second. No Go function has more than 5%. A node handles about 12,000 messages per
second at that rate, and at so low a rate nearly every message is alone in its batch and wakes a thread with cold caches.
At 12,000 actions/s the cost per action falls to 1.5 ms, and in saturation to 0.7 ms.

## Tried

| Change | Idle, 80 nodes | CPU per action at 3,000/s | Kept |
| --- | --- | --- | --- |
| None | 0.97 cores | 3.71 ms | |
| Raw system calls on sockets | 0.61 cores | 3.74 ms | Yes, for the idle cost |
| And no 100 ms ticker in Pebble's compaction scheduler | 0.39 cores | not measured | Yes |

I expected raw system calls to help under load, because a loopback send outlasts the 20 µs after which the runtime hands
the processor to another thread. They did not: with `GOMAXPROCS` of 10, 4, 2 and 1 the difference was within 4%.

Fewer threads trade latency for CPU (one run each, p50/p99 of an action with a file):

| `GOMAXPROCS` | 3,000/s | CPU | 12,000/s | CPU |
| --- | --- | --- | --- | --- |
| 10 | 38.4/43.5 ms | 3.74 ms | 59/103 ms | 1.52 ms |
| 4 | 38.8/45.6 | 3.61 | 62/216 | 1.32 |
| 2 | 41.0/53.3 | 2.83 | 141/409 | 0.80 |
| 1 | 91/135 | 1.39 | saturated | 0.46 |

With one processor an fsync holds it until the runtime's monitor notices, which explains that row's latency.

Batching knobs, one run each on a host that was short of CPU, so only the CPU column is usable. The unchanged build gave
3.71 and 3.83 ms.

| Knob | CPU per action at 3,000/s |
| --- | --- |
| 3 shards instead of 12; 6 shards | 3.28; 3.57 ms |
| One proposal in flight per shard instead of two | 3.62 |
| `runtime.Gosched` before each socket write, group event and log write | 3.77 |
| At least 1 ms, or 2 ms, between syncs of the Raft log and of the packs | 3.68; 3.61 |
| At least 1 ms between writes on a connection | 3.86 |
| `GOGC=400` | 3.77 |
| Data on tmpfs | 3.87 |
| All batching knobs together, with 3 shards | 3.11 |

## Conclusion

No setting halves the cost, and the disk is not where it is. A connection carries about one message per millisecond, so a
window short enough for the latency goal has nothing to merge. Halving it needs fewer messages per action: for example
carrying a small file inside the Raft entry of its step, which would remove the replica writes, their syncs and the gate's
queries. That was the wrong conclusion: the cost per message could be halved instead, with an [event loop](event-loop.md).
