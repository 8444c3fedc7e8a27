# TB2: after a restart at the other site, a missed delete spread to both sites

**Found by** an independent tester of the fixes to files, a model.

**How it showed.** a3 [missed a delete](missed-delete.md), b1 restarted, and a3 returned. The purged documents then answered 200 at both sites.

**Cause.** A comparison skips the files that its node remembers as collected, in memory. b1 took site a's repaired copies for new uploads, and its fetch ended the tombstones of site b.

**Fix.** A comparison leaves an unreferenced file to the other site if that site answers that it is deleted. That also covers a new node.

**Test.** `TestComparisonDoesNotFetchARevivedFile`.

**Cost.** One round trip between the sites per page of missing files.
