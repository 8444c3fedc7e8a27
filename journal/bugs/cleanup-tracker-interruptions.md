# PM3, PM4: a suspension or restarts during the wait for cleanup (PM4 is open)

**Found by** an independent tester of files, cleanup and erasure, a model, by reading.

**Symptom.** After the suspension of a machine, its node could count a purge as erased while its disk had the file (PM3; shown only on the rule).
A node that restarts more often than the grace period plus four cleanup rounds keeps a purge pending, although no disk has it (PM4; shown in virtual time).

**Cause.** A pass exempts uploads that are recent by the store's clock, which stops in a suspension, but the wait for the grace period ran by the agreed time (PM3). That wait is only in memory, and begins again at each start (PM4).

**Fix** of PM3. The wait runs by the store's clock. A suspension now delays the report by its duration.

**Open.** PM4 errs on the safe side: the passes run, and the status is right again once the node has stayed up for that time. No fix was tried. A stored wait would have to stay valid across a restored disk and a rebuild of the store's clock.

**Tests.** `TestSuspensionDoesNotEndTheGracePeriodOfTheCleanupTracker`. `TestFrequentRestartsDoNotHoldBackTheErasureReport` is expected to fail.
