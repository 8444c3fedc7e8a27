# GV4: a site without its archive was `in_sync`, and the other was "safe to stop"

**Found by** an independent tester of the archive, a model.

**Symptom.** Site a's archive directory was emptied. `site drain b` succeeded, and a then served 0 of 20 files.

**Cause.** The state and the drain used only the owed lists. A failed check of `identity` reached only a warning, and an idle node checked once a minute.

**Fix.** Each node checks `identity` every second, and its summary has the result. `findArchiveObstacle` is the one test of whether a site's locators count: every node has the attachment and reads its identity, no shard may have locators of a replaced archive, and a move has been read back.
`in_sync`, the drain's obstacle and the evidence for removing dead nodes use it. Takeovers and automatic fences do not, so signing never waits for an archive.

**Tests.** `TestSiteWithALostArchiveIsNotInSyncAndStopsADrain`.

**The finder's script.** Both sites are `catching_up`, and the drain exits with 1.

**Cost.** One small request per node and second. While an archive with bundles is down, neither site can be drained, and restores and erasure passes wait at both.
