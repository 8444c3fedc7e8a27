# GB13: the deletion of a former branch went unreported once its envelope changed

**Found by** a review, and reproduced by an independent tester of backups, a model.

**Symptom.** The only copy of a sealed branch was deleted, and the envelope got a step. The next run and `verify` exited with 0.

**Cause.** The run replaced the envelope's line by the listing. A full run did the same whenever it stored anything of that envelope.

**Fix.** [Lines add names](overlapping-runs-damage-inventory.md). A full run compares again after its copy, and only a repair drops a name that nothing covers, with a report. A name that release 0.3 has dropped cannot be found again. The finder's script passes: `verify` names the bundle.

**Tests.** `TestDeletedFormerBranchIsReportedAfterItsEnvelopeChanges`.

**Cost.** A line also has the name of each bundle that its run has deleted, until it is merged into the oldest segment.
