# PM2: a handoff revived a file that was deleted during its earlier batches

**Found by** an independent tester of files, cleanup and erasure, a model, by reading. It was reproduced in one process, with a delete that ignores pins.

**Symptom.** A deleted file existed again, with a new grace period.

**Cause.** A handoff asked once which of a group's files were proven, and then wrote them as uploads, batch after batch, with the pauses of the background budget. Its pins hold off only the cleanup round of its epoch.

**Fix.** It asks directly before the writes of each batch.

**Cost.** One query per batch instead of one per group, which the background budget now counts.

**What remains,** by the code only: a later round's delete within the copying of one batch.

**Test.** `TestDeleteDuringAnEarlierBatchOfAHandoffStaysInEffect`.
