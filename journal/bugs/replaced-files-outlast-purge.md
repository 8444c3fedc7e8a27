# GV15: `replaced-*` files kept purged documents, names and addresses

**Found by** an independent tester of the archive and of erasure, a model.

**Symptom.** Another program replaced `commit.log` by a copy. The node renamed that aside and restored its own. `replaced-commit.log` outlasted every purge, and the erasure was reported.

**Cause.** No stage of a pass knew the name. The same held for `.NAME.new`, which a crash during that restore leaves.

**Fix.** A stage deletes both kinds in the data directory and in `records/`. It does so only while the site is in sync and fully replicated and the node has no quarantine, because otherwise the file could help a manual recovery. Until then the path is the obstacle.

**Rejected.** Only reporting the file, which leaves the deadline to the operator. Treating every unknown name as an obstacle: the node did not write such a file, and `lost+found` would stop the watermark.

**Test.** `TestErasureRemovesReplacedFiles` fails without the fix. In the tester's script no file has the document.

**Cost.** An operator who wants such a file must move it away before the next pass.
