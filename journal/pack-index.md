# Pack store: index, checkpoints and pins

## Problem

A batch may cost one sync, the index and the summaries must agree after a crash, a start may not scan all packs, and new files are
pinned and verified within milliseconds. Figures are from a VM shared with other builds (load average 17 to 87).

## Decision

Changes stay in per-group maps. A background checkpoint writes them, with the summaries and the log position, as one sorted table that
Pebble ingests atomically. The previous maps remain as the cache of recent files.

Rejected by reasoning, not built: one Pebble batch per group commit. Pebble may flush after any batch, so each would have to rewrite its
summaries; a write stall would block the commit path; and a full disk would fail inside Pebble's WAL or flush, where it cannot be turned
into a refused upload.

| Measurement | Result |
| --- | --- |
| `Pin` of a recent / checkpointed / absent file, 300,000 files (`BenchmarkReads`) | 0.8 / 9.7 / 5.0 µs |
| `Verify` of a recent / checkpointed 3 KB file | 5.8 / 14 µs |
| One store, 580,000 Puts of 3 KB, closed loop | 7.3 s, 9.5 s of CPU |
| Start of that store: clean / from a copy taken while it was open / without index | 14 ms / 0.75 s / 8.0 s |
| 80 idle stores in one process | 0.3 ms of CPU in 5 s, 52 MB resident, 23 MB on disk, 812 descriptors |

Pebble's default compaction scheduler ticks every 100 ms. The only exported constructor without the ticker has `ForTest` in its name;
its source shows that the tick is needed only for a changing concurrency limit.

## Checkpoint stalls

Six stores at 20,000 files/s for 10 s had a p99 of 32 to 36 ms. All six reach the threshold together and sync several MB each.
p99 in ms, three alternating runs per series:

| Variant | Series 1 | Series 2 |
| --- | --- | --- |
| One sync per table | 146 / 16 / 39 | |
| Writeback every 256 KiB | 18 / 18 / 31 | 5 / 19 / 26 |
| The same, and thresholds of 60 to 100% at random per store | | 13 / 14 / 12 |
| No checkpoints (lower bound) | 18 / 12 / 12 | |

Both changes stay because they improve the worst run. The noise is as large as the effects, so this needs repeating on a quiet machine.

## Pins

An exact set grows with the epoch's length. A table of the highest epoch per hash slot would saturate and block all cleanup. Each group
has a 1 KiB Bloom filter for its latest epoch, and one bound for all older pins. By calculation, a million pins in one epoch postpone 3%
of the deletes to a later epoch.

A delete leaves the index before its tombstone is written, and stays out if the write fails. Otherwise a tombstone that reached the disk
despite the error could, on replay, remove a file that was pinned in between.

## Crash tests

The test clones a crashable in-memory file system before random operations, keeping 0, 30, 70 or 100% of the unsynced blocks. It passed
300 seeds once, and runs four by default. With the syncs of either kind of pack ignored it fails, which is itself a test.
It first hung: in Pebble v2.1.7 `MemFS.Link` takes the clone lock twice and deadlocks with a concurrent `CrashClone`.
