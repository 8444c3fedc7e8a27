# GV6: a rebuilt site was healthy without its archive

**Found by** an independent tester of the archive, a model.

**Symptom.** If no file had been evicted, the site reported no `archive_awaited`, and archived and erased nothing.

**Cause.** A shard forgot its former archive as soon as it owed no file.

**Fix.** It keeps it until it has also adopted an archive. A shard that release 0.3 has left without one learns it again from its peer's report, at cluster version 6. The site stays `in_sync`, because it serves every file.

**Tests.** `TestRebuiltSiteAwaitsItsArchiveAlthoughNothingWasEvicted`.

**The finder's script.** The status has `archive_awaited`.

**Cost.** None.
