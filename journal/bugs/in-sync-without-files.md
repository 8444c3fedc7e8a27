# K9: a site that had lost files reported in_sync

**Found by** an earlier tester, a model.

**Symptom.** After b1, b3 and b5 of six nodes were wiped, site b was `in_sync` without some files.

**Cause.** Repair compared replicas only inside a site.

**Fix.** Made in `423ab7f`: the [comparison between the sites](../file-comparison.md), which also has its costs. The fix of [N1](decommission-drops-files.md) extends it to moves that skip two nodes.

**Rerun.** `site-files-lost.py` passes. So does `fenced-site-hides-under-replicated.py`, which wipes a fenced site's nodes in turn.

**Tests.** `TestSiteThatLosesHalfItsDisksFetchesTheirFiles`, `TestMoveWithoutTwoFailedNodesVoidsACertificate`.
