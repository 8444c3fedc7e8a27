# QL1: a late placement outlasted the repeat of an interrupted shortening

**Found by** an independent tester of the fix of [PT2](late-renewal-beside-another-hold.md), a model. Another model reproduced it in a unit test.

**Symptom.** A `tenant set` that shortened the retention overlapped another command, and failed in one shard. Its repeat succeeded.
A delayed `--retain` of the old period, which had read the other command's revision, then succeeded instead of getting 409. No data was lost.

**Cause.** The first attempt failed before it raised the revision of its release. The repeat skipped the period, which was no longer active.

**Fix.** A command with `--confirm-shorter-retention` whose period is already in force releases the inactive longer periods again, as `--release` does with an inactive hold.

**Test.** `TestLatePlacementDoesNotOutlastTheRepeatOfAnInterruptedShortening` fails without the fix.

**Cost.** A `--retain` of an earlier, longer period can get 409 if it overlaps such a command, even one that is no repeat.

**Limit.** A `tenant set` without flags completes the policy, but raises no revision.
