# How many bulk rows are in flight

A bulk send and the signers share each shard's single thread, so signers wait behind the rows in flight. Three alternating
pairs on one 32-vCPU machine, 3 nodes per site and 12 shards (`scripts/measure-bulk`):

| Rows in flight | 50,000 rows, alone | Signers' p99 at 3,000 actions/s meanwhile |
| --- | --- | --- |
| 48 batches of 128 (commit f6ef9d1) | 1.25, 0.97, 0.93 s | 305, 179, 176 ms |
| 3 batches of 64 per shard (chosen) | 1.34, 1.29, 1.33 s | 96, 79, 99 ms |

I expected the smaller window to cost no throughput, since the shards apply only about 55,000 rows/s. It costs 30%: a batch
takes about 58 ms from submission to receipt, not the 45 ms that I had assumed. A person waits for each signature and nobody
for a row, so the smaller window stays. The baseline does better on one figure and about as well on the other (0.6 s, 92 to 125 ms):
it inserts a row once, where this store applies it on six replicas with its index rows.

## A window that follows the delay

The goal became 0.5 s with a signers' p99 under 60 ms. It was missed. With a fixed window it is out of reach on any hardware: 2,304 rows
per 35 ms round trip take 0.76 s. All figures below are from 18 cores of a shared machine whose host withheld 2 to 30% of the CPU. Without
any bulk send, the p99 of signatures at 3,000 actions/s was between 44 and 230 ms, so only large differences mean anything.

| Batches in flight, one run each | 50,000 rows alone | Beside 3,000 actions/s | Signatures' p99 meanwhile |
| --- | --- | --- | --- |
| 16 | 2.07 s | 2.12 s | 97 ms |
| 36, as before | 1.38 s | 1.45 s | 128 ms |
| 128 | 0.84 s | 1.00 s | 239 ms |
| Adaptive, from 24 | 0.92 s | 1.67 s | 123 ms |

Signers share the logs with the rows, so their delay is the batches' delay. The window now grows while the median batch takes at most 15 ms
longer than the fastest one. It never falls below 36: a busy host delays batches at any window, and a floor of 24 only cost time (3.1 and
3.6 s against 2.2 and 2.6 s).

| Alternating runs | Fixed at 36 | Adaptive |
| --- | --- | --- |
| 30 ms round trip, while the host grew busier | 1.15, 1.18, 1.25 s | 1.31, 1.40, 1.88 s |
| 80 ms round trip | 2.49, 2.42, 2.56 s | 2.29, 2.25, 2.15 s; later 1.48, 1.65 s |

At 30 ms the adaptive window gained nothing here: in later runs that logged it, the median batch was already more than 15 ms late at 36.

All shards fill their batches at about the same time, so the window travels as a burst. The starts are now spread over a round trip. In five
pairs beside signers, their p99 was 271, 533, 493, 201 and 307 ms without pacing, and 347, 210, 203, 131 and 134 ms with it. A last paced run
had 398 ms. The first three unpaced runs had the fixed window. This needs repeating on a quiet machine.

## Where the time goes

The six nodes spent 19.4 s of CPU on 50,000 rows. After shard-cpu.md and deferred commits they spend 13.2 s, which is still 0.73 s on 18 cores.

| Part | Share |
| --- | --- |
| Sorting rows and inserting them into the memtable | 27% |
| Pebble's flushes and compactions | 12% |
| Applying commands | 15% |
| The rest of the Raft groups' work | 8% |

Each row becomes six keys on each of six replicas. The client measured only 100 to 230 ms more than the store took, so parsing in parallel
could save little, and was not built. Neither were smaller commands: at this window one holds about 200 rows, not 1 MiB.

## One window per node

Each send had its own window, with a floor of 2,304 rows that ignored their size. So 32 sends queued 74,000 rows ahead of every signer, and rows with a
900 KB title queued hundreds of megabytes. Now a node's sends share one window, in turns by tenant, and each KiB counts as another row. Nodes do not
coordinate: they all see the same delay. From `scripts/measure-neighbors`, 2 x 3 nodes on 10 cores, another tenant at 1,000 actions/s during the first 3 s,
three alternating pairs. Its p99 was 41 to 45 ms without the sends.

| Load | Signers' p99 before, ms | With 67b662f | Duration before, s | With 67b662f |
| --- | --- | --- | --- | --- |
| 1 x 50,000 | 315, 158, 127 | 63, 62, 69 | 3.0, 2.0, 1.7 | 2.6, 2.4, 2.5 |
| 4 x 50,000 | 1,314, 894, 745 | 73, 68, 70 | 6.6, 5.4, 4.9 | 8.8, 9.4, 8.2 |
| 32 x 10,000 | 9,617, 7,115, 6,480, some failed | 143, 136, 114 | 11.2, 8.6, 7.9, rows failed | 13.8, 14.2, 13.9 |
| 6 x 20 rows, 900 KB title | 3,969, 1,940, 1,982 | 188, 189, 139 | 4.2, 2.2, 2.4 | 4.6, 7.1, 5.1 |
| 6 x 100 rows, 900 KB title | 9,404, 8,602, 7,709, many failed | 52, 40, 52 | 11.7, 9.7, 9.0, rows failed | 413 after 22 ms |

Storing the shared members once was not built: every replica would still hash the title for each row, because it is part of each step's hash.

Six nodes that start with 512 rows each already queue 100 ms of work. 5595122 starts at 128 rows, halves the batches, and judges the fastest of four batches,
since a busy host delays single batches at any window. It aims at 3 ms while a shard reports other steps, and at 20 ms otherwise. In these pairs three
clusters shared the machine, and the p99 without sends was 46 to 53 ms.

| Load | Signers' p99 before, ms | With 5595122 | Duration before, s | With 5595122 |
| --- | --- | --- | --- | --- |
| 1 x 50,000 | 70, 66, 60 | 54, 53, 58 | 5.4, 3.3, 3.6 | 3.9, 3.8, 4.4 |
| 32 x 5,000 | 79, 78, 80 | 69, 63, 81 | 9.0, 8.3, 7.6 | 7.4, 7.7, 7.5 |

The sends pay for this. Beside signers they take up to twice as long, and on an oversubscribed machine the window stays at its floor: 32 x 10,000 once took 44 s
there. A send without signers, and the large titles, were not measured again on a quiet machine.

0.5 s for 50,000 rows is still missed. A row costs 0.33 ms of CPU over its six replicas, which would take 33 cores. The profile is flat: applying 26%, the
memtable 16%, system calls 13%. Only one stored record per batch, expanded on first use, would change that, and every list and the feed would have to know it.

## Other target delays beside signers

`scripts/measure-bulk` on an idle machine with 32 cores. Alone, a send took 0.9 to 1.5 s. No setting reaches 1 s at a p99 of 60 ms, so the target stays at 3 ms.

| Target delay | 50,000 rows beside 3,000 actions/s, s | Signers' p99, ms |
| --- | --- | --- |
| **3 ms** | 4.2, 4.2 | 68, 51 |
| 6 ms | 2.0, 2.6 | 63, 63 |
| 10 ms | 2.0, 2.0 | 72, 74 |
| 20 ms | 2.1, 1.9 | 96, 107 |
| 3 ms, with a floor of 1,024 rows; of 2,048 | 2.5; 1.6 | 64; 71 |

Six more alternating pairs of 3 and 6 ms confirm it. The send took 2.9 to 4.0 s against 2.0 to 2.7 s, and the signers' p99 was 49 to 55 ms against 55 to 80.
