# Timers, writes and waits that wake no further thread

## Problem

With the load per node of a large cluster, an action caused about 185 context switches for 60 writes to connections. `perf record -e context-switches -g` on 2 x 12 nodes gave
27% to the [event loop](event-loop.md), 53% to threads that looked for a goroutine, and 17% to the runtime's monitor. The runtime's source shows three causes:

- A timer that becomes the earliest wakes a thread, and its expiry time wakes one even after `Stop`. Each Raft round, lookup and copy started a timer of 5 to 25 ms.
- Each heartbeat, disk counter and reply to a large file woke the writer of its connection. A call of an HTTP handler woke the loop only to write it.
- A loop that blocks in `epoll_wait` keeps its processor. The monitor takes it after 10 ms, and then polls 50 times at intervals of 20 µs.

## Changes

| Change | Cost |
| --- | --- |
| `eventloop.AfterFunc` keeps the timers of the request path in a heap whose minimum is the timeout of the loop's wait. Liveness and the other channels keep the runtime's timers. | A timer is up to 1 ms late, or 20 ms behind a job that blocks. |
| The sender writes a frame of up to 12 KiB itself if the connection's writer would have to be woken. | About 30 µs on the sender, possibly under its lock. Fewer frames share a write. |
| If its passes are over 4 ms apart on average, the loop waits in the runtime's poller. Otherwise it wakes up every 7 ms to yield. | One descriptor, and three more system calls per parked wait. |
| Eight polls of an idle node expire on multiples of their interval. | None. Its gain was not measured alone. |

## Measurements

Two runs of one build differ by 10%, more than any one change. So one run gives a variant to site a alone, and compares the sites' CPU time. Without a variant that ratio was 0.99 at 2 x 3 nodes,
and 0.94 in an overloaded run at 2 x 40. Each cell is one run of 3 s on an idle 32-core VM. The commit before "Remove the switches of the scheduling experiments" has the switches and `scripts/measure-variants`.

| Site a runs without | 2 x 3, 4 KiB, 3,000/s | 2 x 3, 400 KB, 400/s | 2 x 40, 4 KiB, 3,000/s |
| --- | --- | --- | --- |
| Direct writes | 1.000 | 1.026 | |
| The loop's timers and the wakeup to yield | 1.017 | 1.017 | |
| The wakeup to yield | | 1.006 | 0.991 |
| All three | | | 1.017 |

So each saves 1 to 4%, which is near the method's noise. One node's goroutine starts fell from about 1,200 to 680 per second, and the monitor's share of the switches from 17 to 8%.

Parking was only profiled, once each on a shared machine with 2 x 16 nodes. The samples fell from 18,400 to 14,500 for 60 list pages, from 7,100 to 4,600 for 60 answers 404, from 5,200 to 3,800
while leases were renewed, and from 11,100 to 10,200 while idle. The first figures include the design that lost, below.

## What lost, and wrong guesses

- I expected 10% from the timers, by their share of the switches. The total hardly fell: the loop's own wakeups rose to 42% of it.
- The first loop woke up to yield for 50 ms after every job. For sparse requests that cost more than the monitor: `Gosched` alone was 7% of a list page.
- One processor with the loop always in the runtime's poller saved nothing at 2 x 40 (10.8 against 10.2 and 10.9 ms). With timer slack and huge pages it took 2 x 3 from 2.4 to 1.67 ms, at a p99 of 232 ms. Two processors gave 2.05 and 53 ms.

## Not built

| Idea | Bound from the counts |
| --- | --- |
| No heartbeat for a standby whose append leaves at the same tick | 4 of 31 Raft frames per action, but almost no write: 1.5% |
| Disk counters on the loop | About 5% at 2 x 40. But they must share the connection whose end proves an exit, and heartbeats must not wait for the loop. |
| `/metrics` from the cached view of file coverage | One call per node of the site and scrape. `04f48ff` makes them too. The view can be stale, and lacks the audit's result. |

## Result: half of the CPU is missed

`04f48ff` and the commit "Let the polls of an idle node share thread wakeups" ran alternately with 2 x 3 nodes on an idle 32-core VM, for 2 to 5 s per row. The latter includes
[huge pages](huge-pages.md) and every other change since the release. The release's first run was the first on that VM. No action failed.

| | `04f48ff` | After | Target |
| --- | --- | --- | --- |
| 4 KiB, 3,000/s: CPU per action, ms | 2.77, 2.67, 2.71 | 2.52, 2.62, 2.59 | 1.35 |
| p99 of actions with a file, ms | 52.6, 49.3, 50.5 | 46.7, 47.8, 47.5 | 40 |
| `random`, 300/s: CPU | 18.0, 12.8, 12.6 | 10.7, 11.5, 10.5 | 6.4 |
| p99 | 101, 45.6, 45.5 | 43.9, 45.3, 41.9 | |
| 400 KB with steps 250 ms apart, 600/s: CPU | 16.4, 10.7, 11.1 | 9.2, 9.8, 9.4 | 5.5 |
| p99 | 90.8, 47.9, 48.4 | 46.3, 46.1, 48.6 | 40 |
| Uploads of 4 KiB from 256 workers, per second | 7,188, 7,348, 7,207 | 7,388, 7,346, 7,311 | |
| Uploads of 25 MiB from 8 workers, MB/s | 248, 308, 292 | 318, 303, 287 | |

Earlier commits were already 8% below the release at 3,000/s and 11% at 300/s, on another VM. So these runs show no gain of this work at 3,000/s. They also show no loss of upload throughput, which
had been suspected; the round trip bounds the small uploads at 8,500 per second.

At 2 x 3 the profile stays flat. With 400 KB files the packs take 16%, sends 12%, the scheduler 11%, Raft groups 10%, AES 5%, copies 4.5% and SHA-256 4%.
