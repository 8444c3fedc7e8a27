# PV2: a canceled fetch crashed the node

**Found by** `TestAcceptedLossesAllowInSyncAfterArchiveAfterIsRaised`, which failed in 7 of 8 runs.

**Symptom.** A node panicked with `index out of range` in `fetchFiles`.

**Cause.** The fix of [PM5](request-joins-outdated-fetch.md) read the start time of each file's flight. No flight starts once the context has ended, so those files had no start time.

**Fix.** Only files whose flight has started are considered for a second fetch. The others keep the context's error.

**Cost.** None.

**Test.** `TestFetchWithACanceledContextReturnsAnErrorForEachFile` panics without the fix.
