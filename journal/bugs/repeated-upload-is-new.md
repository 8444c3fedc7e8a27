# CI3: a repeated upload was reported as new

**Found by** CI on f802fe7, on an overloaded machine: `TestUploadReachesBothSites/6_nodes` failed once. The API would answer 201 instead of 200.

**Cause.** A write took its result from the first two nodes that committed. With substitutes a group has five nodes, so two such quorums can be disjoint.
Hedged writes, and live writes that avoided a late replica, allowed that without any fault. A silent node allows it without them.

**Fix.** Both are [removed](../removed-features.md). In a group with substitutes or former members, an upload without a step looks the file up before it commits.

**Test.** `TestRepeatedUploadFindsCopiesOutsideItsWriteQuorum` fails without the fix. The original failure was not reproduced as such; that test passes.

**Cost.** Up to five lookups per such upload at a site of over three nodes, while the copy for the other site is in flight. Neither that nor the removal was measured.

**Remains.** If every holder of the file is down or silent, the upload stores new copies and answers 201.
