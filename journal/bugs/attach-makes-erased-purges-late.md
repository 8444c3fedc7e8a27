# HE3: `archive attach` reported erased purges as late

**Found by** an independent tester of the fixes of erasure and the clients, a model. The fix of GV8 had caused it.

**Symptom.** After the attach of an empty archive, the status had `erasure_late` for the cluster's first purge, until the first audit ended.

**Cause.** A missing audit counted as one of 1970.

**Fix.** Until the first audit of an archive ends, the earlier purges count as one purge at its start. They are pending, because an attached archive may hold their bundles, but not late.

**Test.** `TestNewArchiveMakesNoErasedPurgeLate`. The finder's script still fails, because it allows no pending erasure at all after an attach.
