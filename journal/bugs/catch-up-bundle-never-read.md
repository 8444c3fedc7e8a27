# GE4: a bundle that a catch-up wrote was never read back

**Found by** an independent tester of the edges between features, a model.

**Symptom.** The storage of site b damaged each new bundle. After its catch-up both sites were `in_sync`, site a evicted, and b alone served 0 of 10 documents.

**Cause.** A locator settled the owed files on the store's acknowledgment. Only an eviction read a bundle back, and these files had no hot copy to evict.

**Fix.** `writeBundle` verifies each bundle past the page cache before it returns a locator. A catch-up also [keeps hot copies](catch-up-omits-hot-copies.md) of what the peer has not evicted, so the eviction reads those bundles again.
The rise to cluster version 6 requests a scrub, which finds the bundles that release 0.3 has left damaged.

**Tests.** `TestBundleSettlesOwedFilesOnlyAfterItWasReadBack`, `TestUpgradeScrubsAnArchiveAndOutdatesItsFormerLocation`.

**The finder's script.** Site b finds the damage, and serves 10 of 10 documents.

**Cost.** One more read of each bundle, and one of the whole archive after the upgrade. `TestUnequalArchivesCauseNoCycleOfFetchingAndEvicting` relied on a locator for a bundle that could not be read; its store now allows one read of each.
