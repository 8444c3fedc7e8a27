# Pacing the file backlog

**Problem.** After an outage the backlog must take at least 85% of what live traffic leaves of the link and add under 10 ms of
queueing delay, with no bandwidth setting, while many nodes drain at once through one 100 ms router queue.

**Two-phase pulls.** One 400 KB file is 32 ms of a 100 Mbit link, so pacing whole files cannot meet the target, and the time of a
whole-file request contains the source's disk. The source therefore prepares a batch in memory, and the puller reads it in fragments
of a sixteenth of its window. That costs one more round trip per batch, which other batches hide. This was reasoned, not compared.

**Options,** in the simulation of `internal/transfer/pacer_test.go`: 30 ms round trip, Poisson live traffic at a third of the link, 1 ms of
host jitter, no loss. Each cell is: share of the spare capacity in % / added live delay at p99 in ms. "Least node" is the slowest node's
rate in % of an equal share, with six nodes that start 10 s apart. Each row adds to the one above, from "first version" on.

| Controller | 100 Mbit, 3 nodes | 100 Mbit, 40 nodes | 30 Mbit, 3 nodes | 300 Mbit, live files of 400 KB | Least node |
| --- | --- | --- | --- | --- | --- |
| Fixed window of 1 MiB (unbounded queue) | 100 / 361 | 100 / 5,043 | 100 / 1,271 | 100 / 133 | 67 |
| Like LEDBAT: up to 1,500 bytes per round, target 4 ms | 100 / 9.9 | 98 / 14.7 | 98 / 15.0 | 80 / 21.0 | 46 |
| First version: accelerating growth, cut below the bandwidth-delay product at 4 ms | 97 / 12.1 | 98 / 12.2 | 93 / 14.8 | 66 / 21.4 | 4 |
| Growth shrinks as the delay nears the target | 97 / 9.0 | 98 / 8.8 | 92 / 11.5 | 62 / 17.0 | 10 |
| Target 3 ms | 96 / 7.6 | 97 / 7.8 | 91 / 10.3 | 60 / 16.6 | 8 |
| Growth of 3 × √window added | 96 / 8.3 | 97 / 8.7 | 92 / 11.2 | 62 / 15.7 | 57 |
| Rounds of two round trips | 97 / 8.4 | 98 / 9.0 | 94 / 12.8 | 70 / 19.1 | 68 |
| **Chosen:** cuts of at most 15%, 6 × √window, half the acceleration | 97 / 8.0 | 99 / 9.7 | 96 / 13.1 | 76 / 20.6 | 73 |

Wrong guess: I expected purely multiplicative control to be fair enough. It starved late nodes, down to 4% of their share.
The LEDBAT-like controller uses the link slightly better, but its delay grows with the number of nodes, and its fixed step would need
thousands of rounds to fill a fast link. A target of 2 ms gained about 1 ms; I kept 3 ms as a margin for scheduling noise.

**Misses.** The added median is at most 5.5 ms in all eleven scenarios. The added p99 is over 10 ms where live traffic is itself bursty
for the link: 13 ms at 10 and 30 Mbit, 12 ms at a 100 ms round trip, 16 ms with 400 KB files on 1 Gbit, and 21 ms with them on 300 Mbit,
where the share is also only 76%. No setting that I tried met both targets there, so the test holds those scenarios to these figures.

**Real sockets:** 3 nodes per site in one process, the link proxy at 30 ms, 1,000 live uploads/s of 4 KiB, on a machine shared with other
builds. Latency is p50 / p99 of a two-site upload in ms; there were two runs of each.

| Backlog | Result | Live before | Live during |
| --- | --- | --- | --- |
| 40,000 × 4 KiB, 100 Mbit | 93% of the spare capacity, both runs | 33 / 39, 33 / 36 | 36 / 64, 35 / 43 |
| 400 × 400 KB, 100 Mbit | 91%, 90% | 33 / 67, 32 / 35 | 36 / 69, 36 / 44 |
| 200,000 × 1 KiB, no cap | 41,000 and 30,000 files/s | 32 / 38, 33 / 41 | 39 / 63, 50 / 88 |

Without a cap the bottleneck is CPU and disk, which the pacer sees only weakly; `maxDrainWriteBytes` is then the limit.

## By delay against a fixed share

The goal with 400 KB files on a capped link is 90% of what live traffic leaves, with the live p99 within 1.5 times its healthy value.
The default pacer missed the share, because it takes a burst of live files for its own queue. Two alternatives are switches in `process.json`.
The burst-tolerant pacer reduces its window only for a queue that lasts longer by a multiple of the spread of its round trips.

In the simulation, as share in % / added p99 in ms:

| Variant | 1 Gbit, 400 KB | 300 Mbit, 400 KB | 100 Mbit, 40 nodes, 4 KiB |
| --- | --- | --- | --- |
| Default | 86 / 15.5 | 75 / 21.3 | 97 / 9.6 |
| Raise the target by 30% of the spread above 3 ms | 91 / 19.0 | 84 / 27.6 | 97 / 10.2 |
| By all of the spread above 6 ms | 94 / 23.3 | 94 / 39.0 | 97 / 9.6 |
| Wait 10 times the spread above 3 ms | 93 / 20.5 | 94 / 34.4 | 97 / 9.8 |
| **Burst-tolerant:** wait 20 times the spread above 6 ms | 94 / 21.6 | 98 / 46.1 | 97 / 9.6 |

All lie near one curve: a link that is nearly full has a queue when a burst arrives. On shared virtual machines, each cell is the backlog's
MB/s, with the live p99 of `create_sign` at the worse site in ms. Live traffic leaves 51 MB/s of 500 Mbit/s, and 903 MB/s of 10 Gbit/s.

| Link | Healthy p99 | Default | Burst-tolerant | Fixed at 94% |
| --- | --- | --- | --- | --- |
| 500 Mbit/s with one queue: `serafin dev` on 8 cores, 100 actions/s | 62 to 109 | 39 (98), 30 (110), 26 (140), 28 (121) | 44 (115), 38 (158), 40 (117) | 39 (126), 39 (172), 39 (203) |
| 500 Mbit/s with a queue per node: 5 machines per site, 100 actions/s | 136 | 19 (162), 25 (165) | 42 (427), 44 (150) | 40 (622) |
| 10 Gbit/s, the same: 40 machines per site, 3,000 actions/s | 3,058 | 682 (3,858) | 798 (3,981) | Not run |

The first two rows read low: the rate is the fall of `bytes_owed`, which lagged, and the fixed 48 MB/s reads as 39. The last row's latency
belongs to a few overloaded hosts (scale.md).

**No variant met both goals.** The fixed share has the worst latency, since it does not yield to a burst, and it needs a number from the operator.
The burst-tolerant pacer has about the same share with less delay. It is not the default, because it exceeds the limits that the simulation's
test sets on added delay, and one of its runs had a p99 of 427 ms. Where the catch-up's duration matters more, it is the better choice.

The lag was a bug of its own. A page of the owed list had 128 files, or 51 MB, and the batches of a node's 26 pages alternated, so `files_owed`
did not move for over 30 s. A page now ends at 4 MiB, which the first two rows had, and pages take turns, which only the last row had.

## Burst tolerance by default

The goal became 90% of the spare link by default, with the live p99 within 1.3 times its healthy value. In the simulation, as share in % / added p99 in ms:

| Multiple of the spread | 10 Gbit, 40 nodes | 1 Gbit | 300 Mbit |
| --- | --- | --- | --- |
| 0, the old default | 95 / 7.6 | 86 / 15.5 | 75 / 21.3 |
| 8 | 95 / 7.6 | 90 / 17.8 | 89 / 30.5 |
| **10** | 95 / 7.6 | 91 / 19.1 | 92 / 32.0 |
| 20, the switch | 95 / 7.6 | 94 / 21.6 | 98 / 46.1 |

The test now demands 90% on every link, and allows these delays. At 300 Mbit/s the added delay is about a round trip, so the latency goal is probably missed there.

Real processes did not confirm the share. One run on a busy shared machine, at 500 Mbit/s and 100 actions/s, read 29.5 of 51 MB/s, with a p99 of 145 ms against 78.
That is inside the old default's range above, and misses both goals. The throttle for live calls (site-return.md) was on; I did not find out what limited the rate.

**Reverted.** That default (e294184) loosened the test's delay limits for a gain that only the simulation showed. The earlier default and limits are back.

## Steps that wait for owed files

On 2 x 10 machines at 500 actions/s of 400 KB, the p99 stayed at 600 to 3,400 ms for 12 s after a return, while reads and the median had recovered after 5 s. The slowest steps spent 1.6 s in `confirmation`
and 50 ms on local copies. So the paced backlog was not their cause. They waited for the push of their envelope's earlier files, or for the [confirmation of a named file](site-rebuild.md#the-waits-before-an-append).

A node pushed at most 2 MiB, which is five files, and its window of pushes opened from one file at the pace of a moving average. In virtual time, one leader got 83 views/s of envelopes with
an owed file of 400 KB each, at a round trip of 100 ms. Waits in ms, from one run each:

| Variant | 10th view | 100th | 190th |
| --- | --- | --- | --- |
| Before | 1,150 | 1,980 | 2,713 |
| 16 MiB alone | 1,151 | 1,170 | 391 |
| The window follows the last 100 ms, alone | 1,052 | 1,719 | 2,451 |
| **Both** | 1,053 | 303 | 304 |

That scenario cost 10 s of CPU, so the commit "Test the opening of the push window without a cluster" removes it. Transfers without a permit keep the 2 MiB, since nothing else protects a slow link from them.

`scripts/measure-return ./serafin 1300 500 100 9` on an idle 32-core machine, with 3 s of health and 4 s of load before the return, in three alternating runs. Live traffic takes about 185 of the 500 Mbit/s.
The healthy p99 was 81 to 91 ms, and once 130. "After" has these changes and the two for named files, but not the [window that counts uploads](site-return.md).

| | Link, Mbit/s | Share of the spare link | p99 of seconds 0 to 3 | 3 to 6 | 6 to 9 |
| --- | --- | --- | --- | --- | --- |
| Before (66852cb) | 417, 417, 407 | 73% | 414, 420, 375 | 305, 287, 277 | 279, 277, 152 |
| **After** | 395, 406, 420 | 70% | 346, 483, 528 | 127, 135, 115 | 132, 117, 112 |
| After, burst-tolerant | 448, 444, 449 | 83% | 811, 363, 432 | 152, 142, 125 | 127, 134, 149 |

**Both goals are still missed.** From the third second the p99 is 1.3 to 1.6 times healthy, from about 3.3. The first 3 s did not improve, and two of three runs were worse; faster pushes may fill
a link this slow, but that was not measured alone. The burst-tolerant pacer again trades latency for share, and stays off.
