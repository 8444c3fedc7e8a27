# GE12: a quota does not count records

**Found by** an independent tester of edge cases, a model.

**Symptom.** Under a quota of 1 MB, 1,500 creates with one shared document and 50 KB of metadata each all succeeded.

**Cause.** The usage has only the bytes of distinct files.

**Fix.** From cluster version 6, each shard adds the size of a step's request and 256 bytes to its tenant's `record_bytes`, in the row of the envelope count. A second pass of the backfill counts the existing envelopes.
Creates and bulk sends are refused once files and records together reach the quota. Actions are never refused, and the rule for uploads still counts only files, so no signer gets a new 403.

**Test.** `TestQuotaCountsRecords`, `TestRecordBytesCountEachStepOnceDespiteWritesDuringTheBackfill`. The simulation compares the rows with the chains. The tester's script passes.

**Cost.** One more write per step, and one paced read of all steps after the upgrade. A tenant close to its quota can be over it afterwards.
