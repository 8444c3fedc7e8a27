# PM3, PM4, QG1, QG2: a suspension or restarts during the wait for cleanup

**Found by** an independent tester of files, cleanup and erasure, a model, by reading.

**Symptom.** After the suspension of a machine, its node could count a purge as erased while its disk had the file (PM3; shown only on the rule).
A node that restarted more often than the grace period plus four cleanup rounds kept a purge pending, although no disk had it (PM4; shown in virtual time).

**Cause.** A pass exempts uploads that are recent by the store's clock, which stops in a suspension, but the wait for the grace period ran by the agreed time (PM3). That wait was only in memory, and began again at each start (PM4).

**Fix** of PM3. The wait runs by the store's clock. A suspension now delays the report by its duration.

**Fix** of PM4. The node stores the start of the wait with its watermark. After a restart it awaits one grace period from then by the store's clock, two further rounds and a settled site.
A crash, a restored disk or a rebuilt index sets that clock back, and the wait then counts from the restart. A restore of `files/` alone discards the wait with the watermark.

**What failed.** The first version stored the end of the wait, and an independent tester of that fix, a model, broke it twice on processes. After a restart with a longer `--file-grace-period`,
the status showed no pending purge while the file was still served (QG1). After the crash of an idle node, purges stayed pending for as long as it had written no file (QG2). Both scripts pass now.

**Cost.** One more small write per grace period. A node must still stay up for two rounds and a pass, and after a crash its clock resumes at its last write of a file.

**Tests.** `TestSuspensionDoesNotEndTheGracePeriodOfTheCleanupTracker`, `TestFrequentRestartsDoNotHoldBackTheErasureReport`, `TestResumedTrackerAwaitsTheStoreClockAndFurtherRounds`, `TestResumedTrackerWaitsForOneCurrentGracePeriodAtMost`.
