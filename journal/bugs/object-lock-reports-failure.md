# GE20: an accepted Object Lock raised `archive_failing` at each purge

**Found by** an independent tester of the edges between features, a model.

**Symptom.** With a retention of one day, the purge of a recent envelope raised the finding until the lock ended.

**Cause.** Every refused deletion counted as a failure of the archive.

**Fix.** If the bucket's lock is within `erase_within` and an object of the envelope is younger than it, the erasure is repeated every 15 s without a failure. `oldest_erasure_at` and `erasure_late` still show it.

**Tests.** `TestAcceptedObjectLockPostponesAnErasureWithoutAFailure`.

**The finder's script.** The status has no `archive_failing`.

**Cost.** While a shard has a locked bundle, its other erasures wait for up to 15 s.
