# GT5: archiving long envelopes exceeds a node's memory

**Found by** an independent tester of load and limits, a model.

**Symptom.** Six envelopes of one shard, with 130 MB of metadata each, became due together. Nodes of both sites peaked at 2.2 to 2.8 GiB, against 306 MiB without an archive. The kill by the kernel is inferred.

**Cause.** The archiver bounds the envelopes in progress by count. It loads each whole history, and the bundle and its manifest copy it twice more.

**Fix.** A bundle that is being written takes twice its steps' size from a quarter of the node's memory budget, and waits for that. A larger one runs alone. The record and the manifest are each encoded in one allocation.
Everything else, such as the scrub, the read-back and the check before an eviction, hashes the record without holding it.

**Test.** `TestRecordsThatAreArchivedAtOnceAreChargedToTheMemoryBudget`, `TestBackgroundShareWaitsAndIsCharged`, `TestVerificationWithoutTheRecordDoesNotAllocateIt`. With the tester's script the highest peak is 926 MiB.

**Cost.** A node writes envelopes with more than an eighth of its budget in steps one at a time. The part of one such envelope that exceeds the quarter is not charged.
