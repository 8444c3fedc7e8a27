# GV1: a bundle that the store could not read was never repaired

**Found by** an independent tester of the archive, a model.

**Symptom.** MinIO answered each read of one object with an error. Both sites stayed `catching_up`, cleanup stopped, and a declaration answered 503.

**Cause.** The scrub took two failed reads for damage, but the search for an envelope's bundles returned the first error, so the repair never wrote.

**Fix.** An object whose read fails twice while `identity` answers is unreadable. It allows a replacement and blocks nothing. Without a readable manifest or a locator it counts as containing every file of its envelope, so a replacement omits none, and a declaration removes no step of any envelope for such a file.
A download that fails with any error now asks the shard's leader to verify the bundle.

**Tests.** `TestUnreadableBundleIsWrittenAgain`, `TestUnreadableBundleNeitherBlocksADeclarationNorRemovesAStep`.

**The finder's script.** The bundle is repaired, and site a alone serves the file.

**Cost.** A declaration still answers 503 if the bundles of over 1,024 files of one shard are unreadable.
