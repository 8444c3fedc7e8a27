# One event loop per node

## Problem

At 3,000 actions/s an action cost 3.7 to 4.0 ms of server CPU, as much as in the baseline, and no batching setting
[helped](thread-wakeups.md). A message passed through four goroutines on each node: the socket's reader, the group, the log
writer and the socket's writer. While the runtime has an idle processor, each such step wakes a thread. On these virtual
machines a wake-up costs about 11 µs at the sender and 17 µs at the sleeper, and the work then runs with cold caches:
applying one step took 165 µs per replica at 3,000 actions/s and 65 µs at 12,000. A node switched context 19,000 to 25,000
times per second.

## Options

| Option | Judgment |
| --- | --- |
| One or two processors (`GOMAXPROCS`) | Measured earlier: 1.4 and 2.8 ms of CPU, but p99 of 135 and 53 ms. A sync, a flush or the collector holds the processor for up to 10 ms. |
| The goroutine that posts an event also runs the group | Not built. A send from deep inside a callback cannot know whether a flush will follow, and the work still moves between cores. |
| Small files inside the Raft entry | Not built; see the end. |
| One loop that owns the sockets and runs the groups | Built. |

The loop waits in its own `epoll` instance. Sockets of the four channels that actions use leave the runtime's poller after the
TLS handshake; `crypto/tls` keeps its state after a temporary error, so it reads from a buffer that the loop fills. Heartbeats,
streams, the backlog and snapshots keep their goroutines, so a busy loop cannot make a node look dead.

A single thread is also a single point of delay, so three rules undo it when it hurts. A job that took over 0.5 ms runs on its own
goroutine next time. After 0.5 ms of one pass, the rest of the queue runs in parallel. A job that blocks for 1 ms is left behind, and a
new goroutine takes the loop over. The third rule means that no existing code had to be proved non-blocking.

## Results

`scripts/measure` with 3 nodes per site on 32 vCPUs. Commit b48a521 selects the variants by environment variables. Rows are single
runs of 3 to 4 s; only rows of one table share a machine.

Each change in turn, on a machine whose host was short of CPU, which hides wake-up costs by batching:

| Build | CPU per action | Context switches per second and node |
| --- | --- | --- |
| Before | 3.69 ms | 19,300 |
| The loop alone | 3.31 | 11,000 |
| Before, some minutes later | 3.24 | 13,300 |
| The loop, the [shared log](write-ahead-log.md) for Raft, deferred Pebble writes | 3.03 | 8,600 |
| And small files in that log | 2.84 | 5,700 |

On a quiet host, with the [HTTP server](http-server.md) and the [shard changes](shard-cpu.md) too; p50/p99 of an action with a file:

| Build | Latency | CPU | Switches | Whole machine |
| --- | --- | --- | --- | --- |
| Before | 37.8/42.7 ms | 4.02 ms | 25,600 | 14.1 cores |
| After, two runs | 37.9/46.4, 37.6/43.0 | 1.86, 1.87 | 8,800, 9,000 | 7.5, 7.4 |

| Pass limit | 3,000/s: CPU | 18,000/s: latency |
| --- | --- | --- |
| 0.15 ms | 2.02 ms | |
| 0.5 ms (kept) | 1.86, on another machine | 58/85 ms |
| 2 ms | 1.80 to 1.85 | 150/427 |

## What failed

- **Wrong guess: fewer hand-offs would also cut latency.** They did not. The loop is busy 55% of the time at 3,000 actions/s, a pass
  takes 0.1 ms (p99 0.8), and an action visits a loop about 14 times. The queueing cancels what the cheaper syncs gain. A record read
  went from 0.9 to 1.3 ms at p50.
- **Huge pages for the heap.** Page faults were 9% of one profile, so the node asked for transparent huge pages. CPU did not change (1.81
  against 1.85 ms), and the first use of a page stalled the loop for 7 to 14 ms: p99 48 against 44 ms. Removed.
- **`GOGC` of 400 and 800.** No gain in CPU, and a worse p99 (50 to 55 ms), since the heap touches more new pages.
- **The runtime's monitor** took the processor from the loop after 10 ms without a goroutine switch, and then polled every 20 µs: 6% of
  a profile. A `Gosched` every 5 ms saves 1,500 context switches per second and about 0.4 cores over the machine. The gain in server CPU
  is within the noise.
- **A pass limit of 2 ms while the loop has spare time**, and 0.5 ms above 90% utilization (the commit before "Keep one work limit for the
  event loop"). At 3,000 actions/s it used 1.96 and 1.98 ms against 1.98 and 2.04, but its p99 was 45.5 and 45.7 ms against 43.8 and 44.0.
  A constant 2 ms uses 12% less CPU at 12,000 actions/s (1.10 against 1.25 ms), for 7 ms more at p50 and a p99 of 96 to 108 ms instead of 84 at 17,000.
- **Three processors instead of ten:** 2.01 against 1.96 ms.

| Shards | 3,000/s: latency, CPU | 12,000/s on a busy host |
| --- | --- | --- |
| 3 | 38.7/44.9 ms, 1.98 ms | 59/90, 1.15 |
| 12 (kept) | 39.0/46.5, 2.04; 38.4/44.1, 2.05 | 88/284, 1.40 |
| 48 | 39.0/45.8, 2.13 | |

Few shards save 3 to 7% at the low rate. Twelve stay, because the count is fixed for life and limits both growth and the parallelism of a
bulk send or a catch-up.

## What is left

At 3,000 actions/s a node sends about 7,500 messages per second: 3,500 for Raft, 2,000 for files, 1,000 to reach leaders and 1,500
between the sites. Sends are 15% of its CPU, receives 6%, the scheduler 16% (mostly for HTTP goroutines), HTTP 15%, groups 15%. At 22,000
actions/s the machine is saturated, the scheduler is down to 7%, and no other part has more than 10%.

Sending to the third Raft replica late would save a quarter of the messages. It was not built: the same idea for
[files](file-third-copy.md) saved nothing, and it gives up the faster of two followers, which the tail depends on.

Carrying a small file in its step's Raft entry would remove one of the three commits in series. An action without a file shows the
limit of that: 2.2 ms less at p50 and 3.3 ms at p99. The shard would have to keep the bytes until the file store has them, and restore them
after a change of leader. That is a second path through the seam, for files of a few KiB only, and it writes them three more times.

## Later figures

Alternating with `first-working` and the baseline on a quiet host, the p99 at 3,000 actions/s was 42.5 to 44.5 ms against `first-working`'s
41.5 to 43.4, and the CPU 1.9 to 2.0 ms against 3.8 to 4.0. So the loop costs about a millisecond at that rate, and gains from 6,000 actions/s
on: 54 to 58 ms against 75 to 91.

With 80 nodes on one machine at 3,000 actions/s, the p99 was 1,177 ms before the loop. After it, it was 959 ms with one processor per process, 105 with two and 81 with four,
because the waiting loop keeps one. Local clusters now give each process at least four.

## The loop and the deferred Pebble writes, each alone

The switches of commit 6de3aa7, on ebe7f9e. 4 KiB files, a quiet machine, three runs of 3 s in turn. Cells are p50 / p99 of actions with a file, and CPU per action, in ms.

| | Both | Without the loop | Without deferred writes |
| --- | --- | --- | --- |
| 3,000/s | 42.5 / 51, 40.8 / 49, 39.9 / 47 | 39.8 / 46, 38.7 / 44, 39.1 / 44 | 42.1 / 52, 40.3 / 48, 41.4 / 51 |
| CPU | 2.42, 2.27, 2.21 | 4.05, 3.73, 3.77 | 2.34, 2.16, 2.32 |
| 12,000/s | 64 / 126, 58 / 86, 59 / 81 | 57 / 116, 52 / 107, 51 / 88 | 68 / 124, 61 / 85, 65 / 88 |
| CPU | 1.34, 1.33, 1.35 | 1.61, 1.62, 1.63 | 1.42, 1.36, 1.37 |

The loop saves 40% of the CPU at 3,000 actions/s and 17% at 12,000. It costs 3 to 5 ms of p99 at the first rate and 7 ms of p50 at the second, so the
gain in latency that the section above credits to it came from other changes. On 2 x 10 machines with 400 KB files it saves 12% of the CPU, with
73.5 / 140 and 71.0 / 128 ms against 74.7 / 125 and 83.1 / 174. It stays.

Deferred writes gain nothing at 3,000 actions/s. At 12,000 they save 2 to 5% of the CPU and 2 to 6 ms of p50, in each of the three runs. They stay, narrowly.

## What runs on the loop in release 0.3

One event loop reads the sockets, runs the handlers and the Raft groups, and writes the replies, because waking a thread costs
more than most messages. It also runs file lookups and reads while they [average under 120 µs](loop-wakeups.md).
Slow or blocked work moves to other goroutines. Heartbeats, HTTP requests and written files over 32 KiB have their own.
The loop also runs the [timers of requests](loop-timers.md). Another goroutine writes a small message itself instead of waking the loop.
A node requests [transparent huge pages](huge-pages.md) for up to 256 MiB of its heap.

A Raft leader sends an entry or the confirmation of a read only to the fastest followers that complete a quorum, and an entry to at least two.
The others get their entries within 100 ms, or as soon as the quorum is 5 to 50 ms late.

The node that receives a bulk send, a list, a feed read or the read of a large record paces its calls, so that signers do not queue behind them.
Replicas cache 64 MiB of envelopes per node, and as much again of long envelopes without the content of their views.

A start compares `commit.log` and `records/` with the inventory. It hashes the newest 64 MiB of tables; older blocks are verified when they are read.
If an acknowledged write may be missing, both move to the quarantine, and the node rejoins with empty records and its old `files/`. A crash or a
power loss never counts as damage. The [runbook](../docs/runbook.md#disk) lists the cases.

During step 3 the API node announces the file to the other site's leader, and the signature to the home's (`store/coordinator/announcements.go`). Their lookups and their checks of the
envelope's earlier files thus [overlap](serial-path.md) the transfer.
