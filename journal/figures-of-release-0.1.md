# Figures of release 0.1 on one machine

The manual had these figures and goals until release 0.3. [Performance](../docs/performance.md) has the current ones.

Both sites, the link proxy and the generator share one virtual machine with 32 vCPUs (AMD EPYC) and one disk. There are 3 nodes per
site and 12 shards, the round trip is 30 ms, and files have 4 KiB. The machine's host has other tenants, which shows in the worse runs.
[Benchmarking](../docs/benchmarking.md) describes the workload, and [Scale](scale.md) has the figures for 2 x 40 machines.
Every figure is from release `05315de` or an earlier commit, so none includes the [cost of the later fixes](cost-of-the-fixes.md).
Nor do they include the [round trip](bugs/all-clocks-stopped.md) between the sites that each list and each read of an open envelope takes.

The *baseline* serves the same API from PostgreSQL 18 with a synchronous standby and SeaweedFS, with two copies of a file per site,
no TLS and no failover. It is not part of this repository. The tag `first-working` is this store's first complete version. The three ran
in turn under one generator. Each cell has three runs, in ms at the worse site. The goals "half", "twice" and "no slower" refer
to the baseline, and a *roofline* is the best figure that the hardware and the protocol allow.

## Signing

```sh
scripts/measure ./serafin "./serafin dev" 3000 6000 9000 12000 15000 -- --duration 6s --warm-up 3s
```

Both tables are from commit `1ad84fa`, except the row at 60 ms (`29de694`) and the baseline at 12,000 actions/s, which ran beside `c6906b4`.
The host was short of CPU during the first run of `first-working`.

| At 3,000 actions/s | This store | `first-working` | Baseline | Roofline | Goal |
| --- | --- | --- | --- | --- | --- |
| Action with a file, p50 | 37.7, 38.6, 39.4 | 43.6, 37.8, 37.7 | 70.0, 68.5, 69.6 | 32 | |
| Action with a file, p99 | 43.2, 44.8, 46.4 | 53.9, 41.5, 41.7 | 78.0, 71.9, 77.8 | 32 | Half, and 40: **missed** |
| The same at a round trip of 60 ms | 76.9, 75.7, 74.4 | 718, 72.2, 83.9 | 142, 134, 141 | 62 | Half, and 70: **missed** |
| Upload and then an action, p99 | 76.7, 77.9, 80.5 | 89.2, 72.4, 73.0 | 115, 107, 114 | 63 | 75: **missed** |
| `view`, p99 | 39.6, 40.9, 42.5 | 49.2, 39.0, 39.1 | 41.7, 38.0, 41.2 | 31 | |
| `view` of the busiest envelopes, p99 | 39.3, 41.2, 42.8 | 50.0, 39.4, 38.8 | 4,321, 4,440, 4,330 | 31 | As any other: met |
| Record read, p99 | 16.8, 17.1, 17.3 | 17.1, 16.2, 16.2 | 17.5, 16.7, 17.8 | 15 | Half: **missed** |
| Download, p99 | 1.6, 1.8, 1.9 | 2.3, 1.3, 1.3 | 18.6, 17.7, 18.5 | 0.2 | Half: met |
| Failed actions | 0 | 0 | 129, 112, 122 | | |

| CPU and capacity | This store | `first-working` | Baseline | Roofline | Goal |
| --- | --- | --- | --- | --- | --- |
| Server CPU per action at 3,000/s | 1.88, 2.06, 2.19 | 4.09, 3.84, 3.85 | 4.07, 3.76, 4.00 | 0.4 | Half: **missed** in two runs, at 55% |
| At 12,000/s | 1.38, 1.35, 1.34 | 1.59, 1.74, 1.71 | 1.54, 1.67, 1.63, overloaded | 0.4 | Half: **missed** |
| Highest rate with p99 under 100 ms | 9,000, 12,000, 15,000 | 3,000, 12,000, 9,000 | 4,500, 6,000, 4,500 | 45,000 | Twice: met. 30,000: **missed** |

![Latency against load](data/load.svg)

`first-working` ran at 3,000, 9,000 and 12,000 actions/s, and the baseline at 3,000, 4,500 and 6,000. The plot and [its table](data/load.csv) are from
a longer series on `c6906b4`. Series on busier hosts had single runs with a p99 of 54 and 358 ms at 3,000 actions/s, and 113 and 254 ms for the baseline. The flush of the write-ahead log runs on a kernel
thread, and is not in the server's CPU time; it is at most 0.15 ms per action.

The latency roofline is the round trip, three syncs of 0.4 ms in series, and the local hops. The CPU roofline estimates six log appends and
applies, six file copies and 2.5 HTTP requests with perfect batching. The capacity roofline adds the generator's 0.3 ms.

| Miss | Bottleneck | Tried |
| --- | --- | --- |
| p99 of actions | Three commits in series, each 1.3 ms at p50 and 3.4 at p99 on a disk that six nodes share, and about 14 visits to event loops that are 55% busy. The loop's saving in CPU costs about 1 ms of p99. | [Shared log, windows, checkpoint sizes](write-ahead-log.md); [loop limits, huge pages, shard counts](event-loop.md) |
| Record read | A read that finds an unconfirmed step waits for the confirmation, up to half a round trip. | [No alternative keeps the protocol and the latency of actions](read-wait.md) |
| CPU at high rates, capacity | The machine saturates at about 20,000 actions/s, with 0.9 ms per action in the server and 0.3 in the generator. HTTP requests are 30% of the server, shards 15%, Pebble 13% and sockets between nodes 9%. | [HTTP server](http-server.md), [shards](shard-cpu.md), [file lookups](file-lookups.md), [a late third copy](file-third-copy.md) |

At twice its capacity (commit `cba86ed`), a cluster on 4 cores [answers 429](load-shedding.md) and keeps at least 93% of its throughput. Accepted
actions then take 0.75 s on average.

With `--nodes-per-site 40` on this machine (an unrecorded commit before `ded69f5`), 3,000 actions/s have a p99 of 86, 91 and 83 ms and cost 6.9 ms of CPU each. Those 80 nodes
and the proxy idle at 0.6 cores, and use 3.6 for five seconds after the start or after writes to all shards, until the leases lapse.

## Bulk sends and large files

```sh
scripts/measure-bulk ./serafin "./serafin dev"
```

Commit `29de694`.

| | This store | `first-working` | Baseline | Roofline | Goal |
| --- | --- | --- | --- | --- | --- |
| Bulk send of 50,000 rows | 953, 1,037, 1,092 | 816, 830, 839 | 1,318, 612, 764 | 400 | No slower: **missed** |
| Signers' p99 meanwhile | 68, 95, 87 | 165, 150, 220 | 198, 175, 107 | 32 | 60: **missed** |
| Upload of 400 KiB files, MB/s | 440, 396, 335 | 400, 387, 340 | 356, 591, 578 | The disk over six copies | 80% of that: met |
| `dd` after that run, GB/s | 0.8, 2.0, 1.4 | 0.8, 2.2, 2.2 | 0.3, 2.3, 2.0 | | |
| Download, GB/s | 7.0, 6.7, 6.2 | 7.9, 6.9, 6.7 | 2.0, 4.2, 3.9 | | |

A bulk send costs 13 s of CPU over the six replicas, 40% of it in Pebble, which gives its roofline. It is
[paced](bulk-send-window.md) to protect signers. `first-working` wrote no list or feed rows. The baseline writes four copies of a file.
A file of 256 MiB adds about 35 MiB to a node's memory (`go test ./test/contract`).

## Failures at 3,000 actions/s

```sh
scripts/measure-failure ./serafin 30000 kill a
```

Commit `ff455d2`, and `29de694` for the plot. No action failed for a retrying client, and the audits were clean. The baseline stops writing in each case, and `first-working` was not measured.

| Fault | Longest wait | Roofline | Goal |
| --- | --- | --- | --- |
| A node is killed | 372, 381, 333 | The followers' lease promise, 250 | 500: met |
| A node is paused | 397, 428, 392 | The same | 500: met |
| A site is killed | 942, 1,047, 1,034 | The lease between the sites, 700 | 1,500: met |

The [verdict on a site](../docs/protocol.md) takes 0.4 s longer in this release than at the commits of this table and plot.
On `979bdfc5`, `scripts/measure-outage` gave a longest wait of 1.26 to 1.40 s when a site was killed, and 0.25 to 0.30 s at its return.
The return cost 0.37 to 0.80 s after a pause, and 0.89 to 1.06 s after a cut ([all runs](site-return.md#the-releases-regression)).

![Latency through the death of a site](data/failover.svg)

This plot and the next include the actions that upload first, so the healthy p99 is two round trips. After the takeover an action
no longer crosses the link.

```sh
taskset -c 24-31 scripts/measure-false-verdicts ./serafin 1800 1000 8
```

In those 30 minutes on 8 cores (an unrecorded commit before `ded69f5`), beside 8 spinning processes, no site was found gone and no action failed. A node was wrongly found down
four times, and the longest wait was 7.3 s. [The journal](failover-time.md) compares shorter and longer timeouts.

## Catch-up

```sh
scripts/measure-catch-up ./serafin 1000000 1600000 120 3000
```

1 million files of 1 KiB and 1.6 million changes cross a link of 120 Mbit/s, of which live traffic uses 36. One run,
whose commit was not recorded; the pacing of the backlog last changed in `c6906b4`, before the data was added.

| Records | `in_sync` | Part of the spare link | Live p99 of all actions: healthy, during records, during files | Failed |
| --- | --- | --- | --- | --- |
| 96 s | 190 s | About 83%, with a record estimated at 400 bytes | 77, up to 125, up to 95 | 0 |

![Latency and backlog through a catch-up](data/catch-up.svg)

While records drain, a create at the returning site needs two round trips, so actions with a file alone have about twice their healthy p99.

## Other features

```sh
go test -run '^$' -bench . -benchtime 3x ./test/timing
```

Commit `9dc3b56` or shortly before it. Medians in ms, one request at a time, at a load average of 40 to 115 from other work.
The CLI's time is that of the whole process. [The journal](interface-timing.md) has every case.

| | HTTP | Go client | CLI |
| --- | --- | --- | --- |
| Upload of 400 KB; 256 MiB | 37; 2,460 | 37; 2,744 | 83; 3,027 |
| Download of 400 KB; 256 MiB | 3.4; 193 | 3.3; 346 | 30; 600 |
| Create with 100 parties; and 500 files | 42; 128 | 43; 127 | 58; 194 |
| Read of a small envelope; of 1,870 steps | 1.7; 11 | 2.1; 24 | 18; 66 |
| List of 50 envelopes; of 100,000 | 4.9; 1,248 | 5.0; 1,591 | 32; 2,006 |
| Feed of 100,000 events | 695 | 793 | 1,237 |
| Bulk send of 100 rows on new connections; of 100,000 | 227; 3,362 | 88; 3,192 | 162; 4,796 |
| View | 38 | 39 | 53 |
| Purge, without the round trips of its [probe](../docs/guarantees.md) and its [audit record](../docs/audit-log.md) | 37 | 36 | 58 |
| `bulk-send --dry-run` of 100 rows; of 100,000 | | | 21; 812 |
| `download` of 500 files | | | 375 |
| `export` of a small envelope; of 500 files; of 256 MiB | | | 33; 228; 480 |
| `verify` of the same | | | 17; 80; 268 |

`scripts/measure-reads ./serafin` times [session reads](../docs/api.md) (a commit shortly before `d0b61f7`, an idle 32-core VM, one run). Their p99 is 1.2 ms for 5 steps and 7.9 ms for 1,500,
against 32 and 36 ms for a default read. The record in a receipt adds 1 and 4 ms. On that VM, `scripts/measure-page-cpu` with 40 nodes per site and 256 shards shows at most 376 ms of CPU
for a list page, 60 for a feed page and 167 for a file's 404, in three runs.

`scripts/measure-lists ./serafin` times pages of 50 items (commit `64ad278`, load average 75). From 100,000 to 1,000,000 envelopes, the p99 of a signer's inbox grows from 10
to 19 ms, and that of a list by status from 25 to 26 ms.
