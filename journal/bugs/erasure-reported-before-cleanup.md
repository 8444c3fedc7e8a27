# GE10: refused requests kept a purged document on all disks, and the erasure was reported

**Found by** a reading of the code, and reproduced by an independent tester of edge cases, a model. The same reading found that a file stays for good if its queue entries are lost; `TestErasureFindsAFileWithoutQueueEntries` reproduces that.

**Symptom.** A client repeated a signature that named its file by hash, and got 410 each time. All six nodes kept and served the file, while the status and the gauges showed no pending erasure.

**Cause.** A coordinator pins a write's files before the shard refuses it, and a pin postpones the delete. The watermark counted rounds of cleanup, and assumed that two of them had deleted everything.

**Fix.** Before a pass may advance the watermark, the node lists its whole index and asks the shards which files they need (`gc.OverdueFinder`). An unreferenced copy, damaged or not, is overdue unless it is an upload inside the grace period. The node queues the overdue files, and waits until each is deleted, referenced or uploaded again. The stages run after that. If the wait exceeds half a period they also run once in between, so one file delays no other bytes, and the status names it as the obstacle.

A coordinator also remembers the last 65,536 envelopes for which it has answered a write with 410. It sends a further write to the shard without pins, marked as lacking a file. The shard still decides, and any answer but 410 removes the key and takes the usual path.

**Rejected.** Reporting the oldest postponed candidate with each round, which misses lost queue entries. Releasing pins, which are a Bloom filter. A new search at each attempt: with steady purges and 3% false pins it would never come out empty, so the wait keeps its first set.

**What remained** is [JF5](late-copy-outlasts-erasure.md).

**Tests.** `TestRefusedWritesToAPurgedEnvelopeDoNotDelayItsErasure`, `TestPinnedFileOfAPurgedEnvelopeHoldsBackTheWatermark` and `TestErasureFindsAFileWithoutQueueEntries` fail without the fix. In the tester's script no node has the document when the erasure is reported.

**Cost.** Per pass, each node sends the keys of all its files to every node of its site, and a pass may start up to a sixth of the deadline later. Not measured on a large store.
