# Cluster version 5 on separate machines

## Questions

One machine cannot answer these, because its nodes share one network stack and a round trip inside a site costs nothing there.

1. Does a node whose network is capped at 200 Mbit/s become degraded, and do healthy machines of unequal speed stay in service?
2. Which stages hold the longest waits when a site goes silent and when it returns?
3. Why does one request in 20,000 wait 1.1 s?
4. What do fewer transfers, fewer serial round trips, deferred Raft messages, other pack writes and other socket options gain where the network costs time and CPU?

Two sites of ten machines are the smallest cluster with five replicas in which most files are stored on other nodes than the one that receives them.

## Set-up

Virtual machines of 4 vCPUs on shared hosts, joined by software tunnels: 3 ms inside a site and 30 ms between the sites. Four more machines generate the workload `random`.
Each run has a new cluster of 256 shards, 8 s of warm-up, and 12 to 15 s of measurement. In every run some machine lost 0.8 to 1.7 vCPUs to other tenants.
The *relay* is a reference program that only streams the same bytes to three disks per site.

## Before any speed work

One run each at 750 actions/s, in this order. Latency is p50 / p99 of creates and signatures at the worse site, in ms.

| Program | Latency | Server's cores | Machine's cores | MB/s sent per node |
| --- | --- | --- | --- | --- |
| `66852cb` | 165 / 327 | 1.19 | 2.41 | 80 |
| Relay, worst generator | 80 / 151 | 0.47 | 1.28 | 67 |
| `04f48ff` | 147 / 309 | 0.98 | 2.10 | 76 |
| `66852cb` | 138 / 341 | 1.01 | 2.19 | 79 |

- A signature's mean in the first run: body 8, local copies 36, peer copies 6, commit 18, gate 16, confirmation 79, client 11. A view takes 93 ms at p50, so small messages wait too.
- Under load the smoothed round trip of a connection inside a site was 12 to 30 ms, against a minimum of 3.5. BBR paced several of those that carry files at 150 to 430 Mbit/s, which is 8 to 22 ms per file.
- In one node's profile, the buffered `pwrite` of the packs had 24% of the CPU time, against 7% on one machine. Raft groups had 13%, index lookups 5%, AES-GCM 7%, `memmove` 5%, stack growth 3.5% and SHA-256 2.4%.

Faults at `66852cb`, 500 actions/s with retries, one run each. The healthy p99 of a second was about 230 ms. No action failed.

| Fault | Longest wait | Then |
| --- | --- | --- |
| One node's network is capped at 200 Mbit/s | 2.4 s | It was degraded after 3.4 s, and the p99 was 204 to 391 ms from then on |
| A site goes silent | 1.5 s | |
| It returns after 15 s | 4.4 s | A p99 of 600 to 3,400 ms for 12 s, mostly in `confirmation`, and then about 330 |

## Variants at `69a5631c`

One run each at 750 actions/s, in this order, on other machines. *Routed* clients send a file to a node that stores it.

| Program | Clients | Latency | Server's cores | MB/s |
| --- | --- | --- | --- | --- |
| As committed | Routed | 105 / 198 | 1.13 | 65 |
| BBR restarts every second | Routed | 82 / 163 | 0.91 | 59 |
| Relay, worst generator | Random | 81 / 113 | 0.41 | 66 |
| As committed | Random | 86 / 217 | 1.00 | 85 |
| A replica forwards the file | Random | 84 / 201 | 0.93 | 75 |
| Recycled pages | Routed | 99 / 185 | 0.90 | 61 |
| Direct writes, an unsafe prototype | Routed | 102 / 237 | 0.92 | 64 |
| Appends to all followers at once | Routed | 100 / 242 | 0.92 | 62 |
| `04f48ff` | Random | 93 / 230 | 0.86 | 75 |

I released the machines before I had checked the copy of the repeats, and lost their generators' results. The servers' mean of `local_copies` was 31 and 19 ms as committed,
21 and 17 with the restart of BBR, and 20 and 24 with Reno.

**Wrong guess: `pwrite` is the largest cost.** It is so only in the first run on a new machine, probably because the host then maps its memory. With recycled pages it still had 25% in a first run,
and 4.5% in a later one. So the recycling is removed, and the first rows of both tables overstate the CPU time.

## After the first speed work

`138978dd`, three alternating runs after a discarded first one (119 / 220, 1.07 cores). No action failed, and no answer was wrong.

| Program | Latency | Download | Server's cores | MB/s |
| --- | --- | --- | --- | --- |
| `04f48ff` | 106 / 235, 107 / 272, 110 / 185 | 27 / 111, 33 / 148, 35 / 88 | 0.85, 0.85, 0.89 | 75 |
| Routed clients | 103 / 216, 85 / 168, 109 / 224 | 11 / 45, 10 / 37, 11 / 69 | 0.84, 0.79, 0.86 | 59 |
| Random nodes | 111 / 233, 105 / 189, 99 / 198 | 22 / 106, 22 / 70, 18 / 67 | 0.91, 0.88, 0.84 | 73 |
| Relay, worst generator | 80 / 134, 78 / 126, 80 / 151 | | 0.43 | 67 |

**The latency of actions and the CPU time are within the noise of `04f48ff`,** now with five replicas and a third holder of each new file. With routed clients the mean action spends 22 to 29 ms in local copies,
11 to 15 in the commit and 45 to 52 in the confirmation, in series. The first equals the distance to the relay, but an [overlap of the step and its copies](overlapped-steps.md) gains little. The slowest 1% wait 51 to 89 ms at the gate.

Faults at 750 actions/s with retries, one run each. No action failed. The healthy p99 of a second was 140 to 250 ms.

| Fault | Longest wait | Then |
| --- | --- | --- |
| One node's network is capped at 200 Mbit/s | 1.15 s | 150 to 221 ms from 2 s on |
| A site goes silent | 1.42 s | |
| It returns after 15 s | **8.0 s** | All nodes answered 429 for processors and disks. The p99 was 2.3 to 6.1 s for 6 s, and 270 to 1,250 ms for the remaining 23 s |

That return (SR1) is worse than the earlier one, which had two thirds of the load, and no run of `04f48ff` stands beside it. It may be a regression: the [larger push window](site-return.md) sends more at once. [Later runs](return-at-peak.md) show none.

The wait of 1.1 s is not explained. One healthy run had a wait of 1.05 s, with one TCP timeout and no repeated SYN; other runs had such timeouts and no such wait.

## Questions for 2 x 40 machines

The brief's site has 40 machines, and no commit of cluster version 5 has run on that many. Ten per site cannot answer these, because the p99 follows the slowest of all machines,
and each node has four times the peers and a quarter of the traffic to each.

1. How do p50 and p99 of `random` at 3,000 actions/s compare with release 0.2 and the relay, and where does the time go?
2. What do a machine at half speed and a dead machine cost at that load?
3. How long do clients wait when a site with 3 million open envelopes dies, and how fast does a returning site catch up?

One scripted run answers all three. A rehearsal on 2 x 10 machines sets its schedule, and also measures the [warm connections](cold-connections.md) alone and an MTU of 1,500.

## The rehearsal

2 x 10 machines at 750 actions/s, in this order, after a discarded first run. The hosts were busier than before: in every run some machine lost 1.8 to 2.2 of its 4 vCPUs, and in the last one 11 of 20 lost over one.

| Program | Latency | Gate in the slowest 1%, ms |
| --- | --- | --- |
| Cold connections to spare partners | 91 / 245, 121 / 406, 98 / 261 | 49, 45, 60 |
| Warm connections | 94 / 222, 118 / 351, 153 / 356 | 18, 32, 48 |
| Relay, all generators | 85 / 281 | |
| Release 0.2 | 120 / 805 | |

The gate's share fell in each pair. The p99 shows no gain, because it follows the steal time.

**Not built: a verdict by steal time.** One machine had the longest stage in up to 46% of the slowest 1%, and mostly passed its probes. But the stolen vCPUs of one machine were 1.0, 1.8, 2.0 and 0.5 in four runs within four minutes,
and those of another 2.1, 1.0, 1.2 and 2.1. A verdict would have to follow that, and to leave half of a site in service that is nearly as slow. Runs that differ by 60% cannot show whether it gains 20%.

**The wait of 1 s is in the request's body.** Three of eight runs had one such action, all from the same one of four generators. In the one whose histogram I read, the node spent 948 of 1,009 ms in the stage `body`, which the log of slow requests omits.
The other two have the same excess in that stage. So the node waited for the client's bytes.

At an MTU of 1,500 the tunnels cost more, so 2 x 7 machines got 300 actions/s. Some machine lost 1.3 to 2.1 vCPUs in each run, and up to three were degraded in one. No action failed, and no answer was wrong.

| Program | Latency |
| --- | --- |
| Warm connections, after a short first run with 99 / 230 | 134 / 607, 121 / 361 |
| Cold connections | 105 / 369 |
| Release 0.2 | 110 / 486 |
| Relay, all generators | 72 / 579 |

## 2 x 40 machines

[The manual](../docs/scale.md) has the runs of `35b79ff7`. The cluster was held for 25 minutes. The discarded first run had 158 / 587.

- **Slow machines explain the distance to release 0.2, probably.** On quieter hosts the two were [equal](#after-the-first-speed-work). Here one node logged 9 to 15 verdicts of slowness in each run of 0.3, and
  no node had the longest stage in over 15% of the slowest 1%. Several machines were degraded twice within 30 s. No run separates the verdicts from the hedges and the five replicas.
- **The wait of 1 s looks like TCP's backoff.** The generators sampled their sockets three times a second. In the measured healthy runs of 0.3, three had sent nothing for over 400 ms. Each had lost 3 to 6 segments, and was
  waiting for its second retransmission timeout, with the node's window open. Timeouts of 216 and 432 ms, and their probes, come close to the observed time. This does not show that every such wait has that cause.
  Under 0.2 about 65 sockets stalled per run, mostly because the node's window was closed.
- **Files catch up more slowly than with 0.2.** Hardly any arrived in the first 45 s, while the records drained, against a quarter for 0.2. Afterwards both moved about 22,000 per second. The cause was not examined, and each has one run.
- **My schedule was too short.** I extrapolated 130 s from the rehearsal, which had not reached `in_sync` either. And the time limit ended the generators of 0.2 before their report.

## The targets

| Target | Result | |
| --- | --- | --- |
| 2 x 40: p99 at most 0.6 times that of 0.2 | 0.14 to 0.24 times | Met on these hosts |
| And no higher than the relay's | 0.51, 1.25 and 0.64 times; the first pair lost generators of the relay | Met in two of three pairs |
| And p50 within 1.1 times the relay's | 1.8, 1.5 and 1.1 times | Missed |
| 2 x 40 nodes on one machine: p99 under 60 ms | 98, 113 and 3,541 ms | Missed |
| And 6,000 actions/s without a failure | None failed in 5 s, but the p99 was 3.8 to 12.8 s | Missed |
| `expires_at` costs nothing | [11 to 30 ms](clocks.md) in virtual time | Missed |
| One machine: p99 of 40 ms | 47 to 71 ms | Missed |
| Half the CPU time of 0.2 | 0.85 to 0.91 times at 400 KB in warm runs, and 0.98 at 4 KiB | Missed |
| Two and three times the highest rate on 8 cores | Not measured on the release; the CPU time suggests no such gain | Open |
| Session read under 5 ms | 1.6 ms for 5 steps, 7.3 ms for 1,500 | Met for short records |
| Bulk send beside signers in 1 s, at a p99 under 60 ms | 3.1 to 3.4 s, at 53 to 57 ms | Missed |
| A popular document downloads no slower | [1.8 times as fast](popular-files.md), at an earlier commit | Met |
| Link bytes of `signed` at 40% | 38 to 40% live; the catch-up was not measured again | Met live |
| A tenth of the CPU time for lists, feeds and a 404 | Not measured again; [the earlier figures](figures-of-release-0.1.md#other-features) miss it | Missed |
