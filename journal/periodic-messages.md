# Messages per action, and periodic work

## Problem

With 2 x 40 nodes on one machine nearly every message wakes a thread, so the CPU time of an action follows its messages. Nothing counted them.
`/metrics` now does, and `scripts/measure-traffic` prints the counts of a local cluster.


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

## Left alone

| Item | Why |
| --- | --- |
| Disk counters, 116 messages per second and node | Their observers are ring neighbors, with which a node exchanges another message only every 300 ms. The replies carry the echo that detects a restored memory. Less would be older evidence. |
| Heartbeats of Raft ticks | A node's groups have the same four followers, so they already share writes, and they now carry the standbys' entries. A longer tick would delay the detection of a silent leader. |
| Commits of confirmations and trims | They already join the next entry: there are 1.95 to 2.00 proposals per action. |
| Lookups of files | A read needs one per file, a gate two, and a signature reads the earlier files at both sites. A cache would be a weaker check. |
| Clocks, liveness and the witness | Together 0.8 messages per action. |

Pebble preallocated 70 MB for each of its first eight logs. Without that, 80 new nodes take 138 MB in all.
