# Admission by cost

## Problem

The rule of `load-shedding.md` counted requests, sampled only small writes and aimed at 750 ms. Files queued in sockets, where they
held up their shards' logs, a refusal took 2 s, and every limit was shared by all tenants.

## Design

| Part | Choice | Reason |
| --- | --- | --- |
| Link, and processors with disks | Each has a window of bytes in progress, with a fair queue before the body is read | A window follows a noisy capacity by itself. A rate would need a signal beyond the router's queue, which saturates. Rate control was not built. |
| The link's signal | Probes, less the queue of the other direction and a probe inside the site | No node knows the capacity or the number of senders. |
| The other signal | The median latency of writes | The bottleneck may be on any node. |
| Refusal | Only when the queue keeps growing, or after 2 s | A burst, a failover and a closed loop also make long queues. |
| Memory, requests, streamed files | A tenant may hold a multiple of what is free | It needs no list of tenants. |
| Connections | At the limit, close the oldest of the most frequent idle kind | A listener that stops accepting locks signers out. |

## Processors and disks

`scripts/measure-overload` on an idle machine, three alternating runs of 5 s after 4 s of warm-up, at `c54a10d` with the windows off
and on. The 4 KiB cluster ran beside the 400 KB one on the same disk, and probably waited for its syncs.

| Load | Without: actions/s; create p50; p99 in ms | With |
| --- | --- | --- |
| 1,200/s of 400 KB, 10 cores | 681, 1,079, 1,060; 2,742, 431, 462; 3,192 to 3,407 | 1,030, 1,056, 1,160; 200, 156, 123; 2,089 to 3,147 |
| 2,400/s | 701, 445, 483; 2,115 to 2,560; 4,866 to 5,103 | 767, 793, 973; 164 to 179; 965 to 1,385 |
| The same from one tenant: another's 100/s | 20 to 27; about 3,000; 3,091 to 3,764 | 86 to 97, no error; 54 to 90; 170, 468, 955 |
| 11,000/s of 4 KiB, 6 cores | all, but late; 1,334 to 2,691; 2,218 to 5,500 | 3,876 to 4,380; 345 to 363; 627 to 1,552 |
| 22,000/s | all, but late; 3,354 to 5,619; 4,370 to 6,881 | 3,833 to 5,366; 282 to 1,119; 869 to 2,152 |

The collapse is gone, but the targets (90% of the best throughput, p99 under 300 ms, a neighbour within 1.5 times its p99) are missed.
The cause of the tails was not isolated. At 4 KiB the window sat at its minimum of about 230 requests per node, which at 345 ms is the
measured rate: the latency did not fall with the window, and the throughput did. `overload-backlog.md` has the causes and the later minimum.

## The link

Single runs on a shared, busy machine. One tenant uploads 400 KB files open-loop at one site, and another signs with 4 KiB.

| Load | Share of the link | 429 after, p50 | The other tenant's views, p50/p99 in ms | Its errors |
| --- | --- | --- | --- | --- |
| 1.5 times 100 Mbit/s, before (`dee119c`) | 98% | 2 s | 162/271; its signing p99 2,257 | 31 |
| The same, after | 97 to 98% | 2 to 5 ms | 91/144, 104/181, 91/283 | 0 |
| 1.4 times 500 Mbit/s, 10 nodes | 96 to 98% | 2 to 6 ms | 96/157, 73/256 | 0 |
| 1.5 times 100 Mbit/s in both directions | 91%; 88% with the mix of `serafin bench` | 3 ms | 174/338 | 0 |
| One upload of 150 MB at 100 Mbit/s | 95% | none | 91/139 | 0 |

## Slow clients

Single runs; "after" has the heap limit of a machine with 2 GiB.

| Load at one node | Before: the other tenant | After: the other tenant; peak RSS |
| --- | --- | --- |
| 700 slow uploads | 503 | served; 448 MB |
| Slow downloads: 300 before, 6,000 after | 429 for large files | served; 579 MB |
| 3,000 idle connections, 1,024 descriptors | timeouts | served; 104 MB |

## Wrong guesses

- **Probing only under load.** The first probe already saw a queue, which became the base. In the simulation a light tenant's p99 was 1.3 s instead of 114 ms.
- **The round trip as the signal.** With both directions full, each site backed off for the other's queue, and the mix got 70 to 78% of the link.
- **That the router's queue shows everything.** On VMs at 1.1 times the link, views had a p99 of 617 ms. The probable cause is a backlog in the
  sockets, so a busy link also bounds the window by its delivery rate. In the simulation that gave a p99 of 470 ms instead of 1,031.
- **A minimum of 7 files.** VMs at 75 actions/s per node refused 1.4% of the actions at a median of 128 ms. It is 12 now.
- **One lane for all files.** After a burst of large uploads, small files waited behind them: 925 refusals in a fault test, and none with their own lane.
- **A fixed, tight target whenever a light tenant is present** (`82b7d18`). Its median fell from 224 to 84 ms and the greedy tenant lost 13%, but a load
  that is slower than the target by itself would have stayed throttled. The loss is now bounded at 20%.
- **That reading the body is progress.** After a wait in the queue it restarted the timeout, and `serafin check` found silences of 5 s.
