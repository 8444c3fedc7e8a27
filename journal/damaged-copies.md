# Keeping a copy that cannot be read

**Problem.** One failed read removed a copy from the index, and unlinked a large file's pack. A transient `EIO` on the last copy lost the file.

**Choice.** The index entry stays, with a flag. Lists and summaries leave it out, so repair works as before. Reads and the scrub try it
again with a full SHA-256. Only a new copy or a delete frees it, and its pack is not compacted until then.

| Option | Why not |
| --- | --- |
| Retry, then discard | No number of attempts proves that an error is permanent. One retry remains, to avoid needless repairs. |
| A table of damaged copies in memory | A missing volume makes it as large as the index, and a restart forgets it. |
| Move the pack to a quarantine directory | Its other files are in use, and nothing would say when it may go. |

**Found by the tests.**

- A pack whose reads all fail made the replay loop for ever: it substituted zeros for unreadable sectors, also beyond the end of the file.
- The replay skipped unreadable sectors silently, and compaction would later drop their files. Such a pack is now kept and scanned again.
- Replicas write index tables of equal size, so Pebble accepts another node's. The first check, that every pack has a row, missed a foreign
  *older* table, because a start rewrites the last pack's row. A row for the same pack number with another marker now also causes a rebuild.

An unlinked active pack is copied back from its open descriptor, and the node keeps running. Stopping would save nothing more, since the
index can be rebuilt.

At first a rebuild skipped a record with a wrong checksum, and compaction then dropped it. It now indexes the record as damaged, at the
price that an old torn write can count in `files_lost`. Bytes without a valid header have no key, so they are copied to `damaged/`. Keeping
their pack instead would keep up to 256 MiB of deleted files for ever.
