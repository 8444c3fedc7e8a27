# TP2: a restored disk was marked as checked while the only node with its counters was silent

**Found by** an independent tester of the fix of [TK4](old-peer-marks-disk-checked.md), a model.

**How it showed.** Only site a was upgraded from `05315de`, and not the witness. Site a completed 24 envelopes alone, and a1 and a2 were restored. The intact a3 was paused for the first 6 s of their start.
10 s after its return, 24 of 24 reads went backwards, and all 24 envelopes were sealed again.

**Cause.** The empty answers of `05315de` gave `compared`, which marked the disks as checked once the first call to a3 had failed.

**Fix and cost.** Those of [TP1](upgraded-peer-marks-disk-checked.md): the check waits for every follower. In the tester's script the verdict becomes `behind` at the return of a3, and 24 of 24 reads answer 503.

**Tests.** `TestDiskAdmittedDuringUpgradeIsNotCheckedBeforeAllFollowersReply`, `TestOneSilentFollowerOfAnyPartyIsReported`.

**Limit.** Only the witness's reply holds the version, because a dead node must not hold it for good. If the witness was upgraded after the lost runs, and the return of the one node with the counters
completes the upgrade, the rise can precede its objection. In TP1 that order still gave a second seal.
For a silent node of the same site, that is [HX2](restored-majority-serves-at-version-1.md).
