# GL3: one node with its clock set back revived purged documents

**Found by** an independent tester who followed up the leads of other testers, a model.

**Symptom.** A node stopped inside the grace period of 10 uploads, missed their delete, and started with a clock that was 10 minutes behind. Both sites served all 10.

**Cause.** One upload inside its grace period proves a file, and the node took the upper bound of its age from its own wall clock.

**Fix.** The store records in `files/clock-lags` how far its clock lags behind the agreed time, once per run and whenever that changes by 1 s. The real age of a copy is the agreed time minus its upload time and the lag of its run. An age below the store's own counts as unknown.
Until a node has the agreed time, its earlier uploads prove nothing alone and rule nothing out, and repair waits for the result. A copy from release 0.3 has no record, and counts all downtime of its store, as before.

**Rejected.** Counting the age of every copy from before the start as unknown. An upload whose other holder has failed would then answer 404 after a restart.

**Tests.** `TestCopyWhoseUploadTimeIsAheadOfTheClockIsNoProof` fails without the fix. `TestUploadFromBeforeTheStartIsMeasuredByTheAgreedTime` and `TestMaxAgeCountsOnlyTheDowntimeAfterTheUpload` cover the new parts. In the tester's script all downloads get 404, and a create 422.

**Cost.** One small synced file per start. Release 0.3 ignores it.
