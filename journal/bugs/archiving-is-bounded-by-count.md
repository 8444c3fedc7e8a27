# GT5: archiving long envelopes exceeds a node's memory

**Found by** an independent tester of load and limits, a model.

**Symptom.** Six envelopes of one shard, with 130 MB of metadata each, became due together. Nodes of both sites peaked at 2.2 to 2.8 GiB, against 306 MiB without an archive. The kill by the kernel is inferred.

**Cause.** The archiver bounds the envelopes in progress by count. It loads each whole history, and the bundle and its manifest copy it twice more.

**Open.** No fix has been tried. Planned rule: Reserve each record's size from the node's memory budget, or stream the steps into the bundle. The scrub reads whole manifests in the same slots.

**Test**, expected to fail. `TestRecordsThatAreArchivedAtOnceAreChargedToTheMemoryBudget` blocks the store, and finds six records in progress with nothing charged. It uses records of 500 KB, and does not measure the heap.
