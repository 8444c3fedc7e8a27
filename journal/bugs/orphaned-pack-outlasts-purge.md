# GV12: a document outlasted its purge after an index rebuild had met a damaged header

**Found by** an independent tester of the archive and of erasure, a model.

**Symptom.** One flipped bit in a record header, then `files/REBUILD`: after the purge, the whole document stayed in `files/streamed/` or in its shared pack, and the erasure was reported.

**Cause.** The rebuild copied the range to `damaged/` and set no flag on the pack. If the record was the commit of a large file, nothing named its streamed pack, and nothing listed that directory.

**Fix.** The shared pack is covered by [the fix of GV10](torn-write-outlasts-purge.md). `RemoveOrphanedPacks` lists `log/` and `streamed/`, and removes the packs that the index does not know, and a `restore.tmp` that a crash has left. Such a pack may be a last copy, so the rule of `damaged/` applies: an audit of references that began after the node's start must have found no file missing. Until then the path is the obstacle of the erasure. The pack's own modification time would not do, because it precedes the rebuild that orphaned it.

**Rejected.** Indexing the pack and leaving it to cleanup. That spreads a purged document to the other replicas first, and needs a second rule for an incomplete pack.

**Tests.** `TestErasureRemovesAFileWhoseHeaderARebuildHasSkipped`, `TestErasureRemovesUnknownLogPacksButNoWriteInProgress`. In the tester's script no byte remains.

**Cost.** One listing of the pack directories per pass.
