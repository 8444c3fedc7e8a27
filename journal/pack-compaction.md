# Pack compaction

## Problem

A delete only appended a tombstone, so purged documents stayed on disk and space never came back. In a local cluster each node has one
pack, the active one, and it is never full. The index can be rebuilt from the packs at any time, so moving a record must not change
what a replay computes.

## Tombstones

The options were compared by counterexample; only the last was built.

| Option | Why not |
| --- | --- |
| Drop a tombstone with its pack | The file's record in an older pack comes back in a rebuild |
| Copy it to the end of the log while any older pack exists | It overtakes a later upload of the same file and deletes it. Old packs below the threshold also live for years, so tombstones would too |
| Every tombstone deletes only the copy that it names | A failed batch of compaction can leave a second valid copy, which the tombstone misses |
| The original deletes whatever is current and names its copy; compaction turns it into one that deletes only that copy, and keeps it while that copy's pack exists | Built |

Copies that no tombstone names remain: those of a failed batch and of an interrupted compaction. Their packs get a flag and are compacted
first. A model test compacts packs in random order between uploads, deletes and rebuilds. The crash test now also compacts, and rebuilds
each crash image.

## Accounting

Each pack has a row with its length and its exact live bytes, updated with every index change and saved in the same checkpoint. Counting
live instead of dead bytes gives an invariant: a pack is removed only at zero, so a record that the scan cannot parse stops compaction
instead of vanishing. The rows are read in the background, since a start must not cost in proportion to the store.

Two details that the first sketch had wrong:

- Removing the pack without a checkpoint looked safe, since the copies are durable. But if a file and its tombstone are in the same pack, the
  old checkpoint still lists the file after a crash, and a pin would succeed on bytes that are gone.
- Copied tombstones counted as dead bytes, so a pack full of them would be compacted forever. They count as retained.

## Threshold and pacing

A pure ratio (a quarter dead) would leave a purged 4 KiB file in a 1 MiB store. The rule adds an allowance of 8 MiB of copying. It limits
itself: the copies go to the active pack, which soon exceeds the allowance. In a six-node cluster with a round every 200 ms, the bytes of a
purged envelope left all disks 2.4 s after the purge.

Copies are written as a separate batch of 256 KiB between live batches. Mixing them into live batches would save an fsync, but a copy and an
upload or delete of the same key in one batch need rules of their own. After each batch, compaction pauses for three times its duration.

`BenchmarkCompaction`, three runs, half of a 256 MiB pack deleted, one writer of 4 KiB files. The machine was shared with other builds
(load average 90 to 190 on 32 cores), so the tails are noisy.

| Files | Pack MiB/s | Put p50 before → during, ms | Put p99 before → during, ms |
| --- | --- | --- | --- |
| 4 KiB | 25.8, 25.0, 22.3 | 0.82 → 0.86, 0.69 → 0.77, 0.75 → 0.85 | 4.3 → 5.8, 6.4 → 4.8, 4.1 → 6.2 |
| 400 KiB | 42.6, 41.5, 46.2 | 1.00 → 1.27, 0.88 → 1.59, 1.39 → 1.36 | 5.9 → 32.7, 4.6 → 10.0, 7.9 → 9.6 |

The 32.7 ms was not explained. The measurement should be repeated on a quiet machine.

## Throughput

Compaction fell behind deletes of 120 MB/s. It read and checksummed dead payloads, paused for them too, and synced after each 256 KiB that it had scanned. Now it follows the
headers, reads only live payloads and syncs after 1 MiB of copies. At the first damage it continues with the scan. While further packs are due, the pause equals the work; without
any pause, each hourly round would take the disk from live writes. `BenchmarkCompaction`, which deletes half of one pack, in three alternating runs on the shared machine:

| Files | Pack MiB/s before | After | Put p99 during it, before | After |
| --- | --- | --- | --- | --- |
| 4 KiB | 16, 13, 19 | 45, 49, 47 | 9.1, 11.8, 8.4 | 7.6, 6.1, 21.1 |
| 400 KiB | 44, 43, 43 | 43, 137, 167 | 9.5, 11.1, 11.6 | 41.5, 5.2, 3.9 |

In the run with 43 MiB/s, other programs had raised the p99 to 41 ms before the compaction began.

## Crash rules in release 0.3

### Writing

A batch of up to 64 KiB becomes durable through the node's [write-ahead log](../docs/architecture.md#inside-a-node), and a larger one
with one `fdatasync`. It is acknowledged only if the pack is still at its path afterwards. The disk must not
damage the existing bytes of a sector that it is rewriting when power fails. A log pack is sealed, and never written again, when it is
full, after a write error and at a restart.

The index is checkpointed after at most 256 MiB of log or 65,536 changes, and every 10 minutes. Uploads are refused while less than 1 GiB is free
(5% on a file system under 20 GiB); deletes and reads continue. A failed sync stops all writes.

### Recovery

A start replays the log from the last checkpoint, or all of it if the index is lost, damaged or another store's. After a damaged range, replay resumes
at the next valid header. The range is logged as corruption if a later record shows that it had been durable, and otherwise as a torn
tail. If it had been durable, and always in a rebuild, its bytes are kept: as a damaged copy if the header is valid, and otherwise in `damaged/`.
Damage to a delete record can bring its file back in a rebuild. Index damage found while running stops the store, and the next
start rebuilds it.

Every read checks both checksums. A copy that fails, or whose pack is missing, is marked in the index and leaves the summaries, so that repair
replaces it. Until then its pack is neither removed nor compacted, and reads try it again. A pack with sectors that the replay could not read is
kept and scanned again too. [The scrub](../docs/files.md#scrub) reads the files that no request does.

If the active pack is deleted or replaced, the store copies it back from the open file within 500 ms.

### Compaction

Deleting a streamed file removes its pack. [cleanup.md](../docs/files.md#compaction) says when a log pack is compacted. The steps are:

1. Seal the pack if it is the active one.
2. Append its needed records to the log again, in batches of 1 MiB. The writer of the log decides for each, so a concurrent delete wins.
3. Stop if the index still refers to the pack. The scrub then marks the unreadable files.
4. Checkpoint the index, and remove the pack. A read that finds the pack gone looks the file up again.

| Record | Needed while |
| --- | --- |
| File, commit of a streamed file | The index refers to it. The copy has the latest upload time and origin |
| Renewal | It has the latest upload time of a held file |
| Delete | The deleted copy's pack exists. The copy is of kind 6, so it cannot delete a later upload |
| Cleanup candidate | It is after the cleanup cursor |

A pack that may hold a valid copy which no delete names, after a failed write or an interrupted compaction, is compacted before all
others. A rebuild therefore revives no deleted file, unless a damaged copy has kept that pack on disk.

A pack has 1/80 of a file system under 20 GiB, and a directory has 4,096 packs. If `restore-watermark` is damaged, all copies count as restored.
After a forced rebuild, a node counts as having lost its files until it has compared them with the other site.
