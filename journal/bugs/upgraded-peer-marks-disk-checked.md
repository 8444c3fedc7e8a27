# TP1: an upgraded peer without counters marked a restored disk as checked

**Found by** an independent tester of the fix of [TK4](old-peer-marks-disk-checked.md), a model.

**How it showed.** Site a's machines were copied on `05315de`. The witness and site a were upgraded, site b died, and site a completed 24 envelopes alone.
Site a was restored, and both sites started on this release while the witness was paused for 6 s. 10 s after its return, 24 of 24 reads went backwards, and all 24 envelopes were sealed again.

**Cause.** A copy from before the upgrade does not record who knows the disk, so the empty answers of site b gave `compared`. That marked the disk as checked, and a checked disk ignores objections.

**Fix.** A disk that is admitted at cluster version 1 is not marked as checked before every follower of its counter has replied, even after the rise of the version. An objection until then restarts the node.
A node also answers the version poll with 1 until the witness has replied to it, so the witness's objection precedes the rise. The verdicts are unchanged.

**What failed.** The return of the witness also raises the version, which raced with its objection. A wait that ended at the rise failed the tester's script in its one run.
A wait that outlasted the rise failed in 1 of 4 runs, the one in which the rise came first. With both parts the script passed 8 of 8 runs.

**Tests.** `TestDiskAdmittedDuringUpgradeIsNotCheckedBeforeAllFollowersReply`, `TestNodeKeepsClusterVersion1UntilTheWitnessHasReplied`.

**Cost.** A node that has not reached the witness since its start holds version 1. While a follower is down, the disks that were admitted at version 1 stay unchecked, so their next start cannot be proven by the site alone.

**Limit.** At version 1 the node serves until the objection arrives, as in [TH1](behind-disk-serves-at-version-1.md).
