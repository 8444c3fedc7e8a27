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

## Limits and timeouts in release 0.3

### Protocol versions

A node serves HTTP/1.0 and HTTP/1.1, and with TLS also HTTP/2. HTTP/1.1 with persistent connections costs the node the least CPU.
An HTTP/2 connection carries up to 250 requests, each of which uploads at most 256 KiB per round trip.
A client that disconnects does not cancel its write, which may still take effect. Only a create or bulk send with an `Idempotency-Key` gets 503
if the client has closed its side of the connection before it starts, or the node has by then read the reset of its HTTP/2 stream.
Without TLS, a body of a stated length up to 32 KiB is exempt for 0.5 s.
Paths are not normalized: `//v1/keys` and `/v1/keys/` are 404.

### Limits

Past one of these limits the answer is 413.

| Item | Limit |
| --- | --- |
| File | 256 MiB |
| JSON body | 1 MiB |
| Bulk send | 64 MiB and 100,000 rows; 1 MiB for a row together with the shared members. Every row stores those, so they may have 4 KiB plus 64 MiB divided by the number of rows. |
| Parties | 100 per envelope |
| Files | 500 per envelope, counting documents and every file entry of every action; with `seal_mode` `manual`, 499 before the seal |
| Steps | 2,000 per envelope; `view` and `reassign` only up to version 1,800 and 128 MiB of steps, so that signing can finish |
| Metadata | 50 entries per step, after merging in a bulk send; 1,024 bytes for each key and each value |

A party id and an `Idempotency-Key` have 1 to 255 characters (otherwise 400).

Past one of these limits a node answers 429 at once. A tenant's share shrinks with the free capacity, so room remains for the
others. Operators and the routes that need no token are exempt.

| Resource per node | Limit | Share of a single tenant |
| --- | --- | --- |
| Memory for bodies, records, pages and file buffers | A quarter of the [node's memory](../docs/deployment.md), at most 1 GiB | Half each for downloads, uploads over 1 MiB, and bulk sends; more for signing |
| Concurrent requests | 8,192, or 5/8 of the connections if that is less | The same |
| Concurrent long polls, which do not count as requests | 1,152, or a quarter of the connections if that is less | 1,024 |
| Concurrent bulk sends and bulk voids | 36 | 32 |

A node keeps one connection per 64 KiB of that memory, and at most half of `RLIMIT_NOFILE`. For each further one it closes those
that have been idle longest.

### Overload

While the link between the sites, the processors or the disks are saturated, a request waits for its turn before its body is read.
The tenant with the least recent use goes first, and within a tenant, steps without files and reads of records, then new files, then downloads, lists and bulk sends.

| Situation at one node | Effect |
| --- | --- |
| The queue does not keep growing, as after a burst or a failover, or with a fixed number of clients | 429 only once the tenant's requests wait for 2 s |
| The queue has kept growing for about a second, or persists while a neighbouring node refuses | The heaviest tenants get 429 for their queued requests, and then at once for whatever would wait long: creates before the steps of existing envelopes |

The link counts as saturated when its round trip is 25 ms above the minimum of the last 10 to 20 s, so a longer route slows files
for that time. Processors and disks do when the median write takes over two round trips plus 50 ms; a node then still runs 1,280 small
requests (640 while it refuses) or 12 files of 400 KB at once. Heavy tenants give up a further fifth of their throughput while a light one uses the node.
A link that is blocked, as before a failover, also causes 429 for requests that wait for it for 2 s.
A create or an action with over 8 KiB of JSON also waits for earlier ones to cross the link. After 2 s it gets 429 if the link is
saturated or 5 MiB of them were ahead of it. If the body is multipart, chunked or slow, that wait follows its read.
The 2 s include its waits in other queues.
A refusal costs CPU too, so clients should wait for `Retry-After`.

### Rates of one tenant

A tenant can exceed these rates at a node until a create or an action of another tenant there takes over 1.2 times the usual p99, or over 300 ms.
The node then holds the tenant to them, and raises them again as those steps become fast. A request waits for its turn, or gets 429 at once if that would take over 1 s.
A transfer that has begun only slows down. A page counts with its `limit` until it ends, but the unused part of that limit starts no throttling.

| Requests | Per second | Added by each of the tenant's creates and actions |
| --- | --- | --- |
| Lists, feed reads and downloads of unknown files | 5,000 rows. Each also counts one row per shard and eight per node of the site: once for the feed, twice for a file, three times for a list. | 4 rows |
| Downloads | 32 MiB | 2 MiB |
| Uploads, and multipart bodies over 1 MiB or of unknown length | 8 MiB | 1 MiB |

A node sees only its own requests, so spread all tenants over all nodes. The rate ends 3 s after the last step of another tenant.

### Timeouts

| Condition | Time | Result |
| --- | --- | --- |
| Neither the store nor the request body makes progress, apart from the wait of a long poll | 3.8 s, including up to 2.8 s before a busy node reads the request | 503 with reason `timeout`; a download that has begun is aborted |
| A download needs a file over 1 MiB that is still crossing from the other site | 3 s | 503 with reason `file_unavailable`; the transfer continues |
| The request header is incomplete | 10 s | the connection is closed |
| The client does not take the next 512 KiB of a response | 60 s | the connection is closed |
| The connection is idle | 10 min | the connection is closed |

Each answer has a [request id and a timing](../docs/monitoring.md#slow-requests). Bulk sends, lists and feed reads take turns by tenant on each node. A bulk send
that cannot begin within 1 s gets 429, and the others after 2 s. A node reads records over 512 KiB at 256 MiB/s in all.
A page of a list or of the feed ends after about 8 MiB. For a tenant's pages, a shard reads envelopes over 4 MiB at 128 MiB/s.

There is no limit on total duration. Errors are problem documents, except for requests that are not valid HTTP or have
more than 64 KiB of request line and headers (414, 431): those get a plain-text answer. With over 614 shards that limit is 16 KiB plus 80 bytes per shard.

### Deadline of an operator's request

An operator's write gets 503 if it has waited at the node's machine for 5 s, as at a paused node, or if its sender has closed the connection, even for writing only.
The node cannot see how long a proxy has held a request. The command line and the Go client cover that too as follows, and other programs can do the same:

1. Send the request with `Serafin-Deadline: request`. The node does not run it, and answers 400 with a `Serafin-Deadline` that is 5 s ahead on its own clock.
2. Repeat the request with that header. After the deadline it gets 503.
3. If no answer of the node arrives, wait 5 s before the next command.

`site recover`, `declare-destroyed` and the release of damaged replicas also do nothing at another node that they reach over 3 s late.

A change of the mode or the members that got 503 takes no effect afterwards, unless the reason is `outcome_unknown`: the site map then lost its quorum
while it stored the change, or a part of the command has taken effect. Repeat or reverse the command until that succeeds. A command never takes effect after a later one that has succeeded.
