# Where the time goes at full size

**Questions.** What do the checks of release 0.4 cost at 2 x 40 machines, where a round trip inside a site is not free? How far is each job from its limit, and what breaks first under more load?

Commit `2686d452` ran on 2 x 40 virtual machines of 4 vCPUs, with a witness and 16 generators, in the set-up of [scale](../docs/scale.md#set-up): 30 ms between the locations, 2 to 3 ms inside a site.
The hosts are shared, and software tunnels use each machine's own cores. The same checksum took 0.9 to 3.5 s on different machines. `scripts/measure-machines` ran [this plan](data/time-at-full-size-runs.txt), and
`scripts/summarize-machines` read each machine's counters. No answer was wrong, and the audits after the failover and the catch-up were clean.

## The table

| Job and phase | Took | Limit | Half | 90% | Last | Machines' time: program, kernel, stolen, disk wait, idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **An action with a 400 KB file,** 3,000 actions/s | p50 122 ms | 50 ms | | | p99 359 ms | 14%, 39%, 11%, 4%, 33% | Slow machines and queues. One machine had the longest stage in 15% of the slowest 1% |
| Freshness round (`admission`) | p50 16 ms | 3 ms | | | 60 ms | Waits for 21 nodes of the site | Waits for others: the slowest of a majority |
| Body | p50 0.3 ms | 0 | | | 14 ms | Waits for the client | |
| Local copies | p50 22 ms | 8 ms | | | 63 ms | Sends to three nodes, and waits for their disks | Slow machines |
| Commit | p50 12 ms | 6 ms | | | 75 ms | Waits for the leader and three of five disks | Slow machines |
| Copies and gate at the other site | p50 0.1 ms | 0 | | | 30 ms | Overlaps the other stages | |
| Confirmation | p50 53 ms | 33 ms | | | 160 ms | Waits for the link, the other site's commit and the echoed state | Slow machines at either site |
| Client and the rest | p50 5 ms | | | | 23 ms | | |
| **A site dies** with 3 million open envelopes, under 3,000 actions/s of 4 KiB | Longest wait 1.70 s | 1.04 s | | | | 13%, 29%, 9%, 1%, 48% | |
| Verdict, per node of site a | 1.08 s | 1.00 s | 1.03 s | 1.04 s | 1.08 s | Waits for 1 s of silence | Not examined: the tail is 0.04 s |
| Takeover of all its shards | 1.24 s | 1.04 s | 1.14 s | 1.18 s | 1.24 s | Waits for two commits and the witness | A slower machine, which lost 42% of its CPU time |
| **A site returns** to 4 million changes and 2.5 million files of 64 bytes, under that load | 144 s | 5 s | | | | Site b: 17%, 26%, 5%, 2%, 50% | |
| Records, per sending node | 46 s | 5 s | 27 s | 44 s | 46 s | Site b: 24%, 29%, 6%, 2%, 40% | More work: the last led 13 shards, against a median of 6 |
| Files, per receiving node | 144 s | 1 s | 90 s | 128 s | 144 s | Site b, from 40 to 110 s: 14%, 27%, 4%, 2%, 52% | Slower machines: the last four fetched 590 to 900 files/s each, against 1,200 for a fast one |

The rows of the action are the run with the highest p99 of three, and "Last" is a stage's mean in the slowest 1% of both sites. The other jobs ran once, and their times count from the fault or the return.
The machines' time is their mean up to the 90%, from `/proc/stat`. "Kernel" includes sending: the relay, which only moves the same bytes, takes 4% and 23%.
While signing, a node sent 66 MB/s and wrote 62 MB/s, its disk was busy for 21% of the time, and some task waited for a CPU for 43% of it. In the catch-up a returning node sent 4 MB/s and wrote 29 MB/s.

**The limits** are calculated.

- An action: the round trip between the sites, five inside a site at 3 ms, and 5 ms to send the copies. The rows divide that sum. The relay had a p50 of 65 to 72 ms.
- A failover: the second of silence that the verdict requires, two commits, and a round trip to the witness.
- A catch-up: 4 million changes at the [CPU roofline](../docs/performance.md#signing) of 0.4 ms, on 320 idle cores. The files are 48 MB per node with their copies and index, under a second at the 113 MB/s that the disks wrote at 6,000 actions/s.
  With this code's CPU time, site b would need about 60 s on fully busy cores, live traffic included.

## Against release 0.3

Three alternating runs of `random` at 3,000 actions/s. Latencies are in ms, at the worse site. Those of the relay are the medians of its 16 generators. No action failed.

| | `2686d452` | Release 0.3 | Relay |
| --- | --- | --- | --- |
| Action with a file, p50 | 132, 122, 119 | 90, 76, 73 | 72, 69, 65 |
| p99 | 343, 359, 292 | 252, 201, 145 | 229, 207, 176 |
| Download, p50 | 26, 28, 25 | 9, 8, 8 | |
| Stage `admission`, p50 | 14, 16, 14 | 0 | |
| Stage `confirmation`, p50 | 51, 53, 50 | 41, 39, 38 | |
| Server's cores per node | 0.89, 0.86, 0.82 | 0.72, 0.66, 0.64 | 0.35, 0.34, 0.33 |
| Machine's busy cores | 2.1, 2.1, 2.1 | 1.7, 1.7, 1.7 | 1.1, 1.1, 1.0 |

**The checks cost about 45 ms here, and 3 ms on one machine.** I had expected little more than two local round trips. But a [freshness round](freshness-rounds.md) asks a majority of the site, one round runs at a time, and a request
needs one that began after it. So it waits for one and a half rounds, each as slow as the slowest of about 20 machines. The rounds' messages probably also explain why the local copies and the commit take 5 to 7 ms longer each; no run separates that.

## More load

One run each, without retries.

| Load | p50 | p99 | Longest wait | Refused | Machine's busy cores, of 4 | MB/s sent per node |
| --- | --- | --- | --- | --- | --- | --- |
| `bulk`, 3,000 actions/s | 107 | 259 | 1.0 s | 0 | 1.9 | 52 |
| 400 KB, 4,500/s | 186 | 475 | 1.1 s | 0 | 2.5 | 96 |
| 400 KB, 6,000/s | 298 | 850 | 3.2 s | 1.7%, with 429 | 2.7 | 127 |
| The relay, 6,000/s | 71 | 637 | | | 1.7 | 133 |
| 4 KiB, 12,000/s | 118 | 229 | 0.4 s | 0 | 2.2 | 7 |
| 4 KiB, 24,000/s | 171 | 500 | 1.2 s | 0 | 2.5 | 11 |

Large files reach the limit between 4,500 and 6,000 actions/s, where the relay's p99 triples too. Small ones did not reach it at eight times the peak.
During the catch-up the live p99 of a second rose to 692 ms, and no request waited over 1.5 s: [GT10](bugs/catch-up-starves-signers.md) did not show with small files.

## With the second round trip

The fix of [PC5](bugs/time-after-suspension.md#a-suspension-without-a-takeover-pc5) makes a step at its home wait for an outside round. Commit `19ee7271` ran on other machines, whose hosts were busier: 17% of the CPU time was stolen.

| Three alternating runs | `19ee7271` | Release 0.3 |
| --- | --- | --- |
| Action with a file, p50 | 202, 191, 155 | 106, 113, 111 |
| p99 | 715, 515, 469 | 421, 342, 363 |
| Stage `admission`, p50 | 31, 27, 21 | 0 |
| Stage `confirmation`, p50 | 84, 82, 74 | 46, 48, 47 |
| Server's cores per node | 0.93, 0.89, 0.86 | 0.76, 0.75, 0.73 |

In the second run the machines' time was 14% program, 36% kernel, 17% stolen, 4% disk wait and 29% idle. The death of a site with 3 million open envelopes gave a longest wait of 2.6 s, and a clean audit.

**The hard case is a site's return under the peak of large files.** Site b was killed for 16 s under 3,000 actions/s of 400 KB, with retrying clients. One run each, on a third set of machines:

| | `7b67754d` | The same without the [fixes of GT10](bugs/catch-up-starves-signers.md) in `0339e96c` | Release 0.3 |
| --- | --- | --- | --- |
| p99 of the 30 s | 16.0 s | 24.9 s | 4.9 s |
| Longest wait | 25.0 s | 33.3 s | 13.4 s |
| p99 of the 19th second after the return | 7.2 s | 10.4 s | 0.5 s |
| Failed actions | 0 | 2 | 0 |

An earlier run of `19ee7271` had a longest wait of 31.6 s, and site b still owed 13,000 files after 40 s. In it the slowest 1% spent 12.5 of their 13 s outside the server's stages, and every node of site a, but none of site b, logged 429 for `processing`.
So the waits are repeats after 429. The middle column was already overloaded before the return, in the first runs on its machines, so it shows little.
**These builds are worse here than release 0.3.** Runs in virtual time found [a cause](bugs/catch-up-starves-signers.md#a-return-at-the-peak-was-worse-than-in-release-03), whose fix has not run on these machines.

## What stands in the way

No speed work followed, because the bugs come first. Besides that return:

1. **Signing is at 3 to 4 times its limit, and requests mostly wait for other machines.** The freshness round and the wait for the echoed state add 24 to 30 ms of stages to the median, and the outside round about 20 more. The round could run beside the body and the local copies,
   since only the answer and the append depend on it, and a smaller quorum than a majority of the site would cut its messages. Both need the argument of [freshness rounds](freshness-rounds.md#design) again.
2. **The catch-up is at 29 times its limit, with half of site b's CPU time idle.** The [throttle](backlog-cpu.md#the-throttle) aims at 60% utilization to protect live requests, and the last four nodes were among the busiest, so it probably set their rate.
   A shard's leader fetches its files, so idle nodes cannot help: 54 s pass between the median and the last.
3. **A failover is at 1.6 to 2.5 times its limit.** The verdict's second is the largest part.
