# RE8: cleanup deleted the files of steps that could still return

**Found by** an independent tester of recovery, a model, by reading the code.

**Symptom.** After `site recover`, the last copy of a document was collected, although an envelope on an unmounted disk listed it.

**Cause.** Cleanup waited for quarantined replicas, but not for disks that had yet to return.

**Fix.** A shard refuses cleanup while it has an unacknowledged loss.

**Cost.** No file is deleted, also of a purged envelope, until `site acknowledge-loss` has run at both sites. A disk that returns after that may find its steps' files gone.

**Test.** `TestCleanupKeepsTheFilesOfStepsThatMayStillReturn` gets 404 without the fix.
