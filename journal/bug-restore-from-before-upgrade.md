# RE2: machines restored from before the upgrade skipped every check

**Found by** an independent tester of recovery, a model.

**Symptom.** Site a was restored from snapshots of `05315de`, and reached the witness 1 s after its start. 40 of 40 reads went backwards, and all 40 envelopes were sealed again.

**Cause.** At cluster version 1 a node skips verification and marked its disk as checked. Nothing repeated the check when it learned of version 2.

**Fix.** At version 1 the disk is marked only once its counter is compared. If the version rises before that, the node stores it without activating it, and restarts.
So it handles no message of an upgraded process, and the restart is an ordinary cold start. Restarting only on the verdict `behind` was rejected on paper: a grant can arrive first.
The first draft exited instead of restarting if the node did not serve yet.

**Cost.** In an ordinary upgrade, a node that has only just started can restart once more.

**What remains.** Until such machines reach an upgraded process, their state equals that of a cluster that is still at version 1, and they serve by its rules.

**Test.** `TestMachinesRestoredFromBeforeTheUpgradeSealNothingTwice` had 2,872 violations without the fix. The tester's script passes (one run).
