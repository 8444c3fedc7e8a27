# FL1: a repeated upload renewed the grace period at one site only

**Found by** a developer, a model, who read the code after an independent tester of the fix of [N3](upload-time-on-substitutes.md) had seen one 404 inside the grace period in 7 runs.

**Symptom.** With a grace period of 40 s, 30 files were uploaded again at site a during a link cut. After `in_sync`, site a lost its `files/` directories and restarted.
All 30 answered 404 at both sites, 29 s after the upload. Two earlier attempts passed: a round had already postponed the files when site a failed.

**Cause.** Three paths took old copies in place of a write, and left their upload times unchanged:

- the catch-up of an owed file;
- a push to the peer site, which asks before it sends;
- a write over 1 MiB that only one node had stored.

Besides, a substitute pinned a file on the replicas before it sent its upload time. A replica that had deleted the file in between ignored the time, and the substitute still deleted its copy.

The tester's run left no logs, so it is not known which of these it met. Its own faults (substitutes and restarts, no lost disk) were not reproduced.

**Fix.** The lookups of the three paths restart the grace period on a write quorum. They do so from cluster version 3. A substitute sends the times first, and pins afterwards.

**Rerun.** The case above gives 0 of 30.

**Cost.** One record header per node for each such file. A purged file that the catch-up found present can stay for up to one more grace period, as a fetched one does.

**Test.** `TestTransferThatFindsOldCopiesRenewsTheUploadTime`. The order in the handoff has no test of its own.
