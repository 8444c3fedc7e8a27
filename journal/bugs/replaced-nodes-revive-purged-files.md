# GF3: purged documents were served again after two replaced nodes returned

**Found by** an independent tester of the file channel, a model.

**Symptom.** Two of seven nodes were replaced, cleanup deleted 40 documents, and the nodes started again. Both sites served 22 of the documents for a grace period.

**Cause.** Two confirmed copies prove a file, because cleanup tolerates one silent node. But it asks only the current list, so any number of replaced nodes miss a delete, and the rebalancing made them members again.

**Fix.** A copy is evidence only if its node has been in the list ever since. A node enters a list through the first phase of a move, which waits for its report or its summary. It gives neither until it has appended a record with the origin uncertain for each confirmed copy that it has of the group, and meanwhile describes them as uncertain.
Only uploads inside their grace period are spared. The records also queue the files for cleanup, and the move's renewals confirm those that exist. The format is that of a renewal, which release 0.3 reads.
A node whose placement differs from the sender's refuses to describe such a copy, as it already refused a negative answer.

**Rejected.** A review proposed that only a reference or a recent upload prove a file, with the upload's age carried by every copy. That is a smaller rule, but it was not built, for three reasons found by reading.
An unreferenced file would answer 404 from the end of its grace period, although a create that has already pinned it can commit later, so 200 could follow 404. Each download of a file older than a day would search all shards. And one time per copy cannot be both the lower bound of the age that a delete needs and the upper bound that a proof needs.
A watermark per group would need a new file and its own scan. Sparing recent confirmed copies too is unsound: the one silent node may be the replacement, whose fresh copy would have objected.

**Tests.** `TestNodesThatJoinAGroupWithFormerCopiesAreNoProof` fails without the fix. A virtual-time test with one purged file passed without it too, and was dropped. In the tester's script neither site serves any of the 40.

**Cost.** A returning node writes one record header per file before it joins a group. Until its copies are confirmed again, a download may have to ask the peer site or the shards.
