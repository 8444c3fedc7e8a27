# GV5: an empty replacement had `damaged_bundles` 0 and was `in_sync`

**Found by** an independent tester of the archive, a model.

**Symptom.** Directly after `archive attach --replace`, the runbook's signal to stop the other site was given while the new directory had 0 of 200 bundles.

**Cause.** A locator of the former archive counted as intact until the backfill had marked it.

**Fix.** From the attachment to the end of its backfill, all locators of a shard count as damaged, and the [site is not `in_sync`](lost-archive-in-sync.md). The backfill of a first attachment is exempt, by a flag that the adoption sets at cluster version 6.

**Rejected or failed.** The first test passed without the fix, because its replacement came just before the nodes' poll. It now replaces three times, at different offsets.

**Tests.** `TestReplacedArchiveCountsAsDamagedUntilItIsComplete`.

**The finder's script.** At `in_sync` the new archive had 200 of 200 bundles.

**Cost.** A first backfill that began below cluster version 6 is reported like a replacement until it ends.
