# Forty machines per site

This entry has the runs at commit 29de694 and the causes of the misses. [The set-up and the main figures](#the-figures-of-29de694) are at its end, and later runs in [real-documents-at-scale.md](real-documents-at-scale.md).
Earlier runs are in real-machines.md. Latency is p50 / p99 of `create_sign` at the worse site, in ms. The generators started within about a second
of each other, and their results were merged without `--start-at`.

## Why 400 KB files are slow

Five machines of 4 cores per site, at commit 17d4e36, at the rate per node of 3,000 actions/s on 40. A node moved 63 MB/s each way and wrote 52 MB/s.

| Variant | 400 KB | 4 KiB |
| --- | --- | --- |
| BBR, the machines' default | 92 / 173, and 105 / 217 in the first run | 50 / 62 |
| CUBIC | 90 / 158 | 51 / 66 |
| CUBIC without slow start after idle | 96 / 163 | |

I had suspected slow start. It is not TCP, nor the disk (660 MB/s, 0.6 ms per synced 400 KB), nor the CPU (1.8 of 4 cores, half of it the tunnel).
A connection through a tunnel delivered 60 to 100 MB/s, so each hop of a file takes 5 ms or more, and a file makes three in series.
That explains the median. The tail of seconds appears only with a slow host, and among 80 there is always one.

## The slowest host

Steal time moved between hosts within minutes. In the last eight minutes, three servers and a generator lost 2.7 to 3.4 of their 8 vCPUs on average. To
remove them I ran on the 20 machines per site with the least steal time in the previous five minutes. That failed as a control, because one of those then lost 3 to 4 vCPUs:

| Rate | File size | Runs |
| --- | --- | --- |
| 1,500 | 4 KiB | 44 / 87 |
| 15,000 | 4 KiB | 61 / 155; 58 / 294 and 60 / 246 without one generator, which gave no result in time |
| 1,500 | 400 KB | 71 / 1,278, 83 / 1,236, 85 / 627 |

So steal time as the cause of the tail is an inference. It rests on the two series at 40 nodes below: the same program had a p99 of 115 and
568 ms at 15,000 actions/s, when the worst server lost 1.8 and 3.9 vCPUs. In the second series a generator was starved too, and its lag counts as latency.
The store's part is that nothing avoids a slow node. It keeps its leaderships, its share of clients and its partner's files. At 40 nodes an action
touches about eight machines, so one slow machine in 80 delays a tenth of all actions.

## Throughput

Each rate ran once for 7 s after 3 s of warm-up, in rising order, without retries. The clusters of 5, 10 and 20 ran at the same time on separate machines.

| Actions/s per node | 5 | 10 | 20 | 40, first series | 40, second series | 40 with 64 shards |
| --- | --- | --- | --- | --- | --- | --- |
| 75 | | | | 48 / 111 | | 47 / 100 |
| 375 | 58 / 98 | 52 / 79 | 51 / 127 | 58 / 115 | 64 / 568 | |
| 750 | 74 / 131 | 61 / 98 | 64 / 138 | 78 / 141, 79 / 217, 80 / 298 | 82 / 1,503 | 77 / 178 |
| 1,125 | 83 / 140 | 72 / 165 | 81 / 197 | 120 / 310 | 124 / 3,600 | 106 / 326 |
| 1,500 | 87 / 182 | 90 / 192 | 103 / 576 | 194 / 663 | 155 / 4,837, 16 failed | 185 / 520 |
| 2,000 | 108 / 231 | 116 / 208 | 129 / 338 | 431 / 2,445 | 278 / 2,132, 433 failed | |
| 2,500 | 112 / 245 | 153 / 280 | 180 / 4,968 | 1,063 / 6,263, 1,016 failed | 621 / 6,599, 349 failed | |
| Server cores per node at 1,500 | 2.3 | 2.2 | 2.0 | 2.0 | 1.9 | 1.8 |

In the first series three nodes of site b were down at 375 and from 1,125 on: my script had restarted them before the killed processes had released their locks. It
also stopped that checker before its verdict. The generators lagged by about a second at 2,500 on 20 and 40 nodes, so those cells measure them too.

The median rises with the cluster's size at equal CPU time. My guess is that with more peers fewer messages share a write and a tunnel packet. I did not
isolate that. System calls are 27% of the server's profile at 30,000 actions/s, applying commands 6%, and the machine spends as much again outside the server.

**64 against 256 shards.** 64 use 10 to 15% less CPU, with no difference in latency that these hosts can show. But 40 nodes then lead one or two shards
each, and the count cannot be raised later, so 256 stays the default.

## Failures

The site failover misses its goal by 0.2 to 0.3 s, and the machine failover by 0.05 s. A partition took 0.6 to 0.8 s to reach all machines, so these runs cannot
tell a miss from the injection. A rehearsal on 2 cores, with the witness at no distance and one generator's results, had 0.33 s and 1.02 s.

A node that is cut from its site only is a real miss, in both runs. Waits were 1.0 s at first and fell to 0.6 s, but rose to 3.4 s for a few actions in the last
three of the 7 s. The cause was not found.

## Catch-up

| Changes; files | Writing them | Records | `in_sync` | Live p50 / p99 | Resident memory at b, mean |
| --- | --- | --- | --- | --- | --- |
| 4 million; 2.5 million | 29 s | 35 s | 50 s | 53 / 178 | 544 MiB |
| 40 million; 25 million | 272 s | 222 s | 482 s | 57 / 185 | 992 MiB |

The healthy value was 49 / 121, from 15 s before both. After the second backlog had all but ended, the p99 of a second was still about 170 ms, so part of the rise is the hosts'.
The live load ended at 395 s, with 18,000 files left. The first 90% of the records came at 460,000 per second. Compaction was 22% of the profile then, and applying 14%.
At the end the returning site was nearly idle, and two hosts of site a had lost 3 and 4 vCPUs; see backlog-cpu.md.

With 400 KB files, one backlog of 96 GB served four runs of 20 s. The two at a cap of 40 Gbit/s came last, with 37 and 17 GB left, and gave 619 and 315 MB/s. That is less
than at 10 Gbit/s, probably because the faster nodes had finished, so they say nothing about such a link.

## Cleanup

With a grace period of 20 s, rounds with 2,130 and 6,118 candidates took 3.2 and 6.7 s. The rounds that met the 200,000 unreferenced files ran through all four bulk sends
and had not ended about 40 s after their start. In a rehearsal, cleanup rightly deleted shared documents that the generator had not referenced within the grace period, which it reports as a wrong
answer, so this run used `--shared-share 0`.

## The figures of 29de694

### Set-up

Virtual machines with 8 vCPUs (AMD EPYC) and 32 GiB, 256 shards, and TLS on every port. The sites and the witness are 30 ms apart.
Twelve more machines generate load. Traffic passes through software tunnels, which take about half of a machine's busy CPU time
and carry about 100 MB/s per connection. **The hosts are shared:** the average machine lost 0.5 vCPUs to other tenants, and the
worst 2 to 4. Tail latencies follow the worst machine.

```sh
serafin bench --cluster cluster.json --rate RATE --file-size SIZE --output N.json    # on each generator
serafin bench merge *.json
serafin check --cluster cluster-with-other-tenants.json --rate 50                    # meanwhile
```

No run had a wrong answer, and all 11 verdicts of `serafin check` were clean. The first throughput series at 40 nodes and the
catch-up with 400 KB files have no verdict. Latency is p50 / p99 of creates and signatures at the slower site, in milliseconds.

### Latency and throughput

| Actions per second | File size | Runs | Goal: p99 under 100 ms |
| --- | --- | --- | --- |
| 3,000 | 4 KiB | 48 / 111, 49 / 121 | Missed |
| 30,000 | 4 KiB | 78 / 141, 79 / 217, 80 / 298; none failed | Missed |
| 3,000 | 400 KB | 95 / 1,066, 90 / 1,145, 88 / 403; 3 of 135,000 failed. A later run had 85 / 3,058. | Missed |

No machine was more than half busy. The store avoids a node that is silent, but not one that is slow.

| Actions per second and node | 5 nodes per site | 10 | 20 | 40, three nodes down | 40, on noisier hosts |
| --- | --- | --- | --- | --- | --- |
| 375 | 58 / 98 | 52 / 79 | 51 / 127 | 58 / 115 | 64 / 568 |
| 1,125 | 83 / 140 | 72 / 165 | 81 / 197 | 120 / 310 | 124 / 3,600 |
| 2,000 | 108 / 231 | 116 / 208 | 129 / 338 | 431 / 2,445 | 278 / 2,132, 0.1% failed |
| 2,500 | 112 / 245 | 153 / 280 | 180 / 4,968 | 1,063 / 6,263, 0.15% failed | 621 / 6,599, 0.06% failed |
| Highest rate without a failure | 12,500 or more | 25,000 or more | 50,000 | 80,000 | 41,000 |
| Highest rate with p99 under 350 ms | 12,500 or more | 25,000 or more | 40,000 | 45,000 | none |

The goal is 80% of linear. CPU time per action is the same at every size, but the rate at 40 nodes is at most 80% of linear without a
failure, and at most 45% with a bounded p99. In the last column one or two generators gave no result, so its rates are up to 17% lower.

### Failures

3,000 actions/s of 4 KiB with `--retries`, and 3 million open envelopes from `serafin bench fill`. No action failed. A partition took
up to 0.8 s to reach all machines, and the longest wait without a fault was 0.1 to 0.3 s.

| Event | Longest wait | Goal |
| --- | --- | --- |
| A process is killed | 0.26 s | 0.5 s |
| A machine goes silent, twice | 0.55 s, 0.55 s; 0.58 s at a return | 0.5 s |
| A machine is cut from its own site only, for 7 s | 3.4 s | |
| A site goes silent, twice | 1.79 s, 1.71 s | 1.5 s |
| It returns | 0.45 s, 0.53 s; `in_sync` after 11 s and 8 s | |

### Catch-up

```sh
serafin bench backlog --sites a --files 25000000 --changes 40000000 --file-size 64    # divided among 52 machines
```

Site b then returned under 3,000 live actions/s. [A table](data/scale-catch-up.csv) has each second. No action failed.

| | Measured | Goal |
| --- | --- | --- |
| `two_site` answers resume | 3 s | |
| 40 million changes: 90%, 99%, all | 78 s, 132 s, **222 s** | 120 s |
| 25 million files: 90%, 99%, `in_sync` | 205 s, 303 s, **482 s** | 900 s |
| Live p99 over the first 400 s, against 121 ms before | 185 ms, 1.53 times; longest wait 0.59 s | 1.5 times |
| Resident memory of a returning node, mean | 547 MiB at 15 s, 892 at 135 s, 992 at 394 s; highest 1,046 | Flat |

Memory stops growing once the caches are full. Records arrived at up to 600,000 per second; the last shards set the total.
The backlog is limited by [queueing delay](file-backlog-pacing.md) on the link, and by a [throttle](backlog-cpu.md)
that keeps each machine at 60% CPU.

With 400 KB files and 3,000 live actions/s, which take 2.8 Gbit/s each way:

| Link | Backlog | Part of the spare capacity | Time for 10 TB |
| --- | --- | --- | --- |
| 10 Gbit/s, default | 682 MB/s | 76% | 4.1 h |
| 10 Gbit/s, [`backlog.burst_tolerant`](../docs/deployment.md#configuration-directory) | 798 MB/s | 88% | 3.5 h |
| 40 Gbit/s, calculated and not demonstrated | 4,200 MB/s, and 370 MB/s to each disk | 90% | 40 min |

The live p99 was 3.9 s with either pacer, and 3.1 s before the outage.

### Bulk send

Four sends of 50,000 rows took 0.9 to 1.1 s each, during cleanup of 200,000 unreferenced files and 3,000 actions/s. Those actions
had 52 / 168 ms and a longest wait of 0.8 s.
