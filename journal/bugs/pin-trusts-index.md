# K11: pins trusted the index, and the scrub the page cache

**Found by** a model that read the code; reproduced by an independent tester of the file channel, a model.

**Symptom.** With b's three copies corrupt, a create got `two_site`. After the loss of a, its document was gone.

**Cause.** A pin looked only at the index. The scrub verified cached pages, which hide damage on the disk.

**Fix.** From cluster version 2, a pin on which a receipt depends reads the copy, unless it was written or checked in the last second. The usual fetch then
replaces damaged copies. Seeds, the catch-up and the handoff still pin by the index, since they would otherwise read a whole site twice.
The scrub evicts a file's pages before it reads them.

**Rerun.** `two-site-with-corrupt-copies.py` passes.

**What went wrong.** The fix broke `TestGatePassesALostFileWithoutConfirmingIt`: the home now found the damage itself, and answered 422 for an acknowledged
upload that no envelope listed. Such a file now answers 503 while a damaged copy remains or it is owed.

**Cost.** A step that names a stored file reads it on two nodes per site. The scrub evicts up to 4 MiB of cache per small file. Neither was measured.

**Tests.** `TestPinCountsOnlyIntactCopies`, `TestScrubBypassesThePageCache`.
