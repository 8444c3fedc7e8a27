# RE2: machines restored from before the upgrade skipped every check

**Found by** an independent tester of recovery, a model.

**Symptom.** Site a was restored from snapshots of `05315de`, and reached the witness 1 s after its start. 40 of 40 reads went backwards, and all 40 envelopes were sealed again.

**Cause.** At cluster version 1 a node skips verification and marked its disk as checked. Nothing repeated the check when it learned of version 2.

**Fix.** At version 1 the disk is marked only once its counter is compared. If the version rises before that, the node stores it without activating it, and restarts.
So it handles no message of an upgraded process, and the restart is an ordinary cold start. Restarting only on the verdict `behind` was rejected on paper: a grant can arrive first.
The first draft exited instead of restarting if the node did not serve yet.

**Cost.** In an ordinary upgrade, a node that has only just started can restart once more.

**Second fix.** Until such machines reached an upgraded process, they still served by the rules of version 1, and sealed twice under a stored grant (1,226 violations). Now a node at version 1 is admitted only once
the witness, a node of the other site or an admitted node of its own has answered, each of which passes its version on, or under `site recover`.
The cost: a site that restarts whole and in isolation during an upgrade from `05315de` accepts no creates. Machines that come back with the program `05315de` itself
run none of this code, so no change here can help them.

**Test.** `TestMachinesRestoredFromBeforeTheUpgradeSealNothingTwice` had 2,872 violations without the fix. The tester's script passes (one run).
