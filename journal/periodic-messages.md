# Messages per action, and periodic work

## Problem

With 2 x 40 nodes on one machine nearly every message wakes a thread, so the CPU time of an action follows its messages. Nothing counted them.
`/metrics` now does, and `scripts/measure-traffic` prints the counts of a local cluster.

## Counts

Requests and replies in virtual time, one run each, with `bench.RunMix` at 3,000 actions/s of 4 KiB. "Before" is `69787b47`. The idle columns are per second for the whole cluster, at 2 x 40 after the leases have lapsed.

| Messages, before and after | 2 x 3: idle | Per action | 2 x 40: idle | Per action |
| --- | --- | --- | --- | --- |
| Raft | 384; 192 | 15.2; 9.7 | 0; 0 | 47.1; 30.3 |
| Lookups of files | 0; 0 | 3.5; 2.4 | 0; 0 | 12.7; 10.8 |
| Calls of shards | 192; 192 | 7.2; 7.4 | 0; 0 | 9.3; 8.9 |
| Announcements | 0; 0 | 0.0; 1.0 | 0; 0 | 0.0; 1.0 |
| Copies and reads of files | 0; 0 | 5.8; 6.0 | 0; 0 | 8.8; 5.8 |
| Probes of admission | 24; 24 | 0.3; 0.1 | 320; 320 | 4.4; 1.2 |
| Disk counters | 0; 0 | 0.2; 0.2 | 0; 0 | 3.1; 3.1 |
| Liveness, clocks, witness | 293; 293 | 0.1; 0.1 | 2,496; 2,560 | 0.8; 0.9 |
| **All** | 942; 747 | 32.3; 27.0 | 3,483; 3,548 | 86.6; 63.4 |

The rows of files and announcements changed with the [serial path](serial-path.md) and the routing of files, not with this work.

## Changes

| Change | Before | After |
| --- | --- | --- |
| [Standby followers](standby-followers.md) | 42.5 writes to Raft connections per action | 26.3 |
| The probe of a read replaces the next renewal of the lease | 1.25 probes per action, of six messages each | 0.90 |
| Admission probes a link without a queue once per interval | 160 messages per second and node | 40 |

While the last probe met no queue and the link has no limit, its result stands in for three of four probes. Without that repetition, periods with a queue would
have four times the weight in the medians. A probe that is 7.5 ms late, answered or not, restores the full rate. A new queue is seen up to 100 ms later than before.

## Overload caused more messages

With those changes, a new cluster of 2 x 40 nodes on 32 cores still collapsed at 3,000 actions/s: the p99 was 10.8, 14.7 and 14.1 s, against 20.2, 12.2 and 19.0 s before (`69a5631c` and `0efab667`).
I had expected the counts to carry over from virtual time, where nothing is ever late. But slow calls caused further work, so a stall at the start sustained itself.

| Cause | In those runs | Change |
| --- | --- | --- |
| The first load opened about 9,400 connections at once | Probably the first stall | A large cluster dials the channels that every pair uses in advance, one node per 15 ms. |
| A lookup asked all five nodes of a file after 25 ms | Up to 17 messages per offered action instead of 11 | It waits for four times the median lookup, at most 250 ms. |
| Each call of 100 ms caused a heartbeat of 9,000 bytes to its target | 5.5 to 8.1 messages | The first report of a node still does. Only four live nodes per 100 ms can be reported again. |
| Every node asked for an examination every 3 s | 3.7 to 5.7 messages. On healthy machines too, for most of a minute after a rise of the load: 6% of the messages, and on one node a fifth of the file bytes | An observer sends no probes if its own calls are about as slow, or its machine was just too busy for a verdict. |
| The scrub evicted 2 MiB of the page cache for each small file, in the pack that actions were reading | 4% of the CPU, and 180 MB/s of reads with compaction | It evicts each range once per step. |

Raising a node's usual latency after a negative examination was rejected on paper: one false negative would hide a slow node for a minute.

## Result: the target is missed

The target was a p99 of 60 ms at 3,000 actions/s, and 6,000/s without a failure. These runs used `scripts/measure-traffic` with 4 KiB files for 5 s per rate, on an otherwise idle machine of 32 cores.
They compare the five changes above together; none was timed alone. The script then scraped all nodes during each run, which added load.

| Rate | Figure | `d0b61f7a` | `2fbc1956` |
| --- | --- | --- | --- |
| 1,500/s | p99 of actions with a file, ms | 1,636, 73, 65 | 58, 1,090 |
| | CPU per action, ms | 15.1, 13.8, 13.4 | 13.5, 15.3 |
| 3,000/s | p99, s | 15.8, 9.6, 8.7 | 5.7, 2.0, 3.4, 6.8 |
| | Failed actions | 0, 0, 18 | 0 |
| 6,000/s | p99, s | | 15.9, with no failure, but far below the offered rate |

In both slow runs at 1,500/s, the virtual machine waited 40 s for its host's CPUs. The machine saturates below 3,000/s, so these changes only make the overload milder.
I had assumed about 60 µs per write to a connection, and so 4 ms per action. At 1,500/s an action takes 82 messages in 61 writes, and 13.5 ms, which is 220 µs per write.
The profile at 3,000/s is flat: system calls 30%, Raft groups with their state machines 17%, the scheduler 13%, allocation 8%, HTTP 7%. Cold caches of 80 processes are a guess at the cause.
The protocol's floor at that size is about 40 messages: 8 for two commits, 6 for a read's confirmations, 8 for calls, 10 for lookups and 7 for files. So fewer messages alone cannot reach 4 ms.

Right after their start, while all leases are renewed, 80 idle nodes used 4.5 to 5.0 cores, and 3.1 after the leases had lapsed. Both include the scrapes, each of which asks all nodes of the site
for their coverage, so they are upper bounds. The script now scrapes outside its timed periods.

## Left alone

| Item | Why |
| --- | --- |
| Disk counters, 116 messages per second and node | Their observers are ring neighbors, with which a node exchanges another message only every 300 ms. The replies carry the echo that detects a restored memory. Less would be older evidence. |
| Heartbeats of Raft ticks | A node's groups have the same four followers, so they already share writes, and they now carry the standbys' entries. A longer tick would delay the detection of a silent leader. |
| Commits of confirmations and trims | They already join the next entry: there are 1.95 to 2.00 proposals per action. |
| Lookups of files | A read needs one per file, a gate two, and a signature reads the earlier files at both sites. A cache would be a weaker check. |
| Clocks, liveness and the witness | Together 0.8 messages per action. |

Pebble preallocated 70 MB for each of its first eight logs. Without that, 80 new nodes take 138 MB in all.
