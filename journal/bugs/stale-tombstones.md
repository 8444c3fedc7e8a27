# TB1, TB4, TB5: stale tombstones hid a file that was uploaded again

[Origins of copies](../copy-origins.md) have replaced the tombstones. The last release with that code and its tests is 04f48ff.

**Found by** an independent tester of the fixes to files, a model. They were caused by the [tombstones of K45](missed-delete.md), and were never released.

**How it showed.** Cleanup had once deleted a file, which was then uploaded again. At both sites it answered 503 during a rolling restart (TB1), and 404 after one node per site was restored (TB4) or two were replaced (TB5).

**Cause.** Repair and moves kept the receiving node's tombstone, even if the copy was of a later upload. And an old disk that catches up without a reset keeps its store id, so it kept its stored tombstones.

**Fix.** Before a node copies a file of which it has a tombstone, it asks the other members. It keeps the tombstone only if they rule out a later upload, or one is silent and the other site rules it out.
A node clears its tombstones when its disk is found to be an old copy.

**Tests.** `TestRepairEndsTheTombstoneOfANodeThatMissedALaterUpload`, `TestOldDiskLosesItsTombstones`. The tester's three scripts pass.

**Cost.** One lookup per repaired batch with a tombstone. In doubt the tombstone ends, so a missed delete is then served for one grace period.

**What remains.** A node that holds a revived copy and misses a later upload needs no repair, and keeps its tombstone. If that happens at both sites, and a further node is down at each, the unreferenced file answers 503.
