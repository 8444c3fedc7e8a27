# Erasure with a deadline

## Problem

After a purge, the document and the signer's address were still on the disks. Reading the code gave eight locations:

| Location | Why the bytes stayed |
| --- | --- |
| Packs | A full pack is compacted only once a quarter is dead. |
| Raft logs | They are trimmed by size: 32,768 entries or 16 MiB. An idle shard never gets there. |
| `commit.log` | Segments are reused, never cleared, and a reused segment keeps its tail. |
| Pebble's tables | A tombstone meets its value only in a compaction. |
| Pebble's lowest level | It keeps a value that a snapshot pinned, and the excised part of a table. `DB.Compact` does not rewrite that level. |
| Pebble's logs | Up to seven are kept for reuse, with their content. |
| `quarantine/` | It links the tables of the whole DB. |
| `files/damaged/` | Only an operator deleted it. |

## Options

Only the last was built; the others were rejected by argument.

| Option | For | Against |
| --- | --- | --- |
| A key per envelope, destroyed by the purge | Covers freed blocks and removed disks | The key itself needs this erasure. Files are shared by hash, stored data would have to be rewritten, and signing would pay for encryption. |
| A queue of purges, each erased by its key range | Work in proportion to the purges | A step is also in the Raft log, the cross-site log and express copies, under other keys. A node whose replica has moved away never learns of the purge. Purges of earlier releases are in no queue. |
| A periodic pass that runs only if a purge is outstanding | Free without purges | A reseeding loses the rows that say so, and the pass would be skipped for good. |
| **An unconditional pass per node** | One rule: a pass removes all that was deleted before it. It needs no other node. | It can rewrite a node's data three times per deadline. That is 4.6 MB/s for a hot tier of 4 TB, but 116 MB/s for 100 TB without an archive (computed). |

The gauge is separate from the pass, so a fault in its bookkeeping cannot prevent an erasure. It uses one row per shard and second with a purge, a watermark
per node, and their minimum in the site map. It infers from completed rounds of cleanup that a purge's files are deleted. A file that a round postpones twice,
for a pin or a move, can therefore outlast the gauge; the next pass after its deletion still erases it.

## Failures and wrong guesses

- Zeroing `commit.log` would make the next start quarantine the disk, because the last acknowledged record must be intact. So an empty record moves through the segments, and each such write fills its segment with zeros.
- Switching off the reuse of Pebble's logs made two crash tests fail in most runs. A stop rewrote the inventory without the deleted logs before the directory was synced. A power loss brought a log back, and the intact disk went to the quarantine. Reuse had made that deletion rare. The stop now syncs the directory first. The first guess, a missing sync at the start, was wrong.
- One tombstone after a table's first key cannot overlap a table with a single key, so two surround that key.

## Review

A second reading, and the random fault schedules with a pass every 6 s, found three gaps. None kept bytes past a later pass.

| Gap | Found by | Result |
| --- | --- | --- |
| The quarantine was checked only at the start of a pass. A replica that moved there afterwards links uncompacted tables, and the watermark advanced. | Reading | It is checked at the end too. No test reaches this. |
| A rebuilt site reported all purges erased while its former archive, not yet attached, had their bundles. | 4 of 40 schedules with archives | The watermark waits for the archive. |
| Pebble's manifest keeps the bounds of deleted tables, which can be the hash of an address. | Reading | Documented. Pebble has no call that rotates the manifest. |

## Evidence

`test/virtual/erasure_test.go` searches every disk for random markers: on an idle cluster at the deadline, when the status first reports the erasure, behind a dead node,
after a restored disk, and with an unattached archive. `TestErasureAndBackupUnderRandomFaults` marks every text and file of signatures, bulk sends and imports, and also searches the archives and the decrypted backup.
It requires that the search finds an unpurged envelope in the compacted tables, because a stronger compression would hide the markers. `TestNoDiskHasMarkersOfPurgedEnvelopes` does so with real processes, logs included.

## A pass and the watermark in release 0.3

### A pass

From cluster version 5, each node runs a pass three times per deadline, within its [background budget](../docs/files.md#background-budget). A pass removes all that was deleted before its start, also by earlier releases.

| Part of the data directory | Action |
| --- | --- |
| `quarantine/` | None. The [merge](../docs/runbook.md#quarantine) deletes it, and the pass fails until then. It checks at its start and its end. |
| Raft logs | Trimmed to the entries of the last 10 minutes at most. A replica that has missed more gets a snapshot. |
| `commit.log` | Each segment is overwritten. |
| `records/` | Compacted to its lowest level, 64 MiB at a time. |
| Packs | Each with a deleted file is [compacted](../docs/files.md#compaction). One with a damaged file waits for its repair. |
| `files/damaged/` | Deleted once a later [audit of references](../docs/files.md#audit-of-references) has found no file missing. |

A pass can rewrite all of a node's data, so the deadline must exceed three times the time for that, and three times `--gc-interval`. A failed pass is repeated after 1/24 of the deadline.
The [archive](../docs/archive.md) deletes an envelope's bundles directly after its purge. Its audit, which runs four times per deadline, deletes one that was written later or outlasted a rebuild.

A node's *watermark* is the time before which it holds no purged bytes. It advances to a moment after which there were, in order: a round of cleanup, the grace period, another round,
the state `in_sync` without an under-replicated group or an unattached archive, and a pass. The node stores it in the file `erasure`. The site map stores the lowest watermark of all members, so a node that is down holds it back.

[Beside a pass](../docs/performance.md#backup-restore-and-erasure), the signers' p99 rose by 11% and 26% in two runs; the third had a disturbed baseline. That is the worst case: six nodes rewrite nearly all their packs at once, on one disk.
Nodes that start together also pass together. Staggering them was not tried, and a pass over a large store is not measured.
