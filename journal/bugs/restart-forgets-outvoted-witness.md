# PR1: a restarted node forgot that the witness was outvoted

**Found by** an independent tester of the fixes of clocks, a model. The [fix of PC1 to PC6](carried-time-is-trusted.md) caused it.

**How it showed.** The witness was a day ahead and outvoted, and site b was lost. After a rolling restart of site a, 24 of 24 signatures got 503.

**Cause.** A restarted node inherited its site's confirmed time, but not the verdict on the witness. One site cannot outvote the witness again.

**Fix.** A report carries the latest verdict on each location, with its time. A node takes the newer verdicts of its own site in every round, which also covers one that was paused.
A plain union was rejected on paper: a node without a route to the witness would spread its old verdict forever.

**Test.** `TestRandomRestartsKeepAWitnessOutvoted` fails without the fix. The earlier random tests required an undisputed time only once all processes ran.

**Cost.** A report has 24 more bytes. A node of release 0.3 passes on no verdict.
