# GV14: after a hung mount, downloads never used the replacement

**Found by** an independent tester of the archive, a model.

**Symptom.** The new archive was complete and the status healthy, but site a alone served 0 of 24 files.

**Cause.** Each blocked download kept one of the node's 128 slots for good.

**Fix.** As for [the checks](hung-mount-blocks-replacement.md). While the latest check has timed out, a download does not try the store. A node at the limit of blocked requests fails its check, so the site reports `archive_failing` and is not `in_sync`.

**Tests.** `TestHungArchiveBlocksNeitherItsReplacementNorItsReturn`.

**The finder's script.** Site a alone serves 24 of 24 files.

**Cost.** None.
