# JB4: a delayed write of the checkpoint stopped runs and restores

**Found by** an independent tester of backups, a model.

**Symptom.** A gateway answered one write of `checkpoint` with 504, and the store applied it after the next run. Every run and restore then failed with a missing segment, until `run --repair`.

**Cause.** A run deleted merged segments although a request with an unknown outcome still named them. The S3 library hides the failures of the requests that it repeats.

**Fix.** The process counts the HTTP requests of each checkpoint write. If one has failed, it stores a pin that keeps that checkpoint's segments for a day. While a pinned checkpoint is current, unrecorded objects are no damage, and the next run records them from the older cursors. Conditional writes were not used, because not every S3 store has them.

**Cost.** One more listing in a run that deletes segments, and one read per pin. A process that ends before it has stored its pin leaves the old risk once its lock is deleted.

**Test.** `TestLateCheckpointWriteFindsItsSegments`.
