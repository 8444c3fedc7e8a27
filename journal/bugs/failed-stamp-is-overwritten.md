# PM1: an anchor that had missed a write was trusted at the second start

**Found by** an independent tester of files, cleanup and erasure, a model, by reading the fix of [JR1](failed-anchor-write-is-trusted.md). It was reproduced with injected errors, and not on processes.

**Symptom.** With `trust_anchor_after_reboot`, an anchor file with a failed write counted as current at the second start, although nothing had checked the disk. One whose last sync had failed counted as current at once.

**Cause.** The first start replaced the stamp of a failure with that of a possible restore, which the setting overrides. A failed sync marked the file only with the next write.

**Fix.** Only the check of the disk replaces the stamp of a failure, and a failed sync writes that stamp at once.

**Cost.** None beyond that of JR1.

**Test.** `TestFailedAnchorIsNotTrustedUntilItIsChecked`.
