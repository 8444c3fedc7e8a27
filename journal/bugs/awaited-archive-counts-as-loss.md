# PF6: files in an awaited archive were reported as lost

**Found by** a model, by reading the work on release 0.4. Another model reproduced it in virtual time.

**Symptom.** Site b was rebuilt and awaited its archive, and that of site a had lost its bundles. Both sites reported `files_lost`, 120 at site a, although the attach then restored every file. Downloads answered 503.

**Cause.** A site without an attachment took a miss in its hot tier for the absence of the file.

**Fix.** While a shard with a replica on the node owes files and awaits an archive, the node answers a miss as it does for an archive that fails.

**What remains.** A node without a seeded replica does not know of the archive. The loss that it causes ends with the attach, as before.

**Cost.** In that state a real loss is reported only after the attach or `archive confirm-loss`.

**Tests.** `TestFileThatOnlyAnAwaitedArchiveHasIsNotLost`. `TestSiteOnOldDisksThatIsInSyncBesideAnAwaitedArchiveHasAllFiles` shows that a related suspicion is no bug: such a site has fetched the files that its former location lacks.
