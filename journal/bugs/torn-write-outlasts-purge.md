# GV10: the part of a document that a killed node had written was never erased

**Found by** an independent tester of the archive and of erasure, a model.

**Symptom.** After one SIGKILL during an append and a later purge, a pack kept 424 to 948 kB of the document, and the status showed no pending erasure.

**Cause.** A pass rewrote only packs with a flag, and flags follow index entries. An incomplete record never has one. Repair wrote the file to a new pack, and the delete flagged only that.

**Fix.** A pass reads the record headers of each pack without a flag (`hasUnindexedBytes`). It rewrites the pack if a header is invalid, a file record is not the indexed copy, or a sealed pack is longer than its indexed length. That needs no new state, so it also cleans the packs that release 0.3 has left.

**Rejected.** A flag set by the replay, which misses existing packs. A comparison of lengths alone, which misses a skipped range in the middle of a pack.

**Tests.** `TestErasureRewritesAPackWithAnIncompleteBatch` fails without the fix. `TestNoPurgedBytesRemainOnceReportedAfterKillsDuringWrites` kills nodes and cuts their power during writes, purges some envelopes, and searches all disks and archives as soon as the status shows no erasure. Its first version passed without the fix: a write to a pack takes no virtual time, so no kill interrupted one, and other purges made each pack due. It now appends the incomplete write itself, and at first purges only those envelopes. In the tester's script no byte remains.

**Cost.** Each pass reads 102 bytes and one index entry per record of the shared packs, within the background budget. Not measured on a large store.
