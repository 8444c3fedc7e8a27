# TN1: an emptied or rebuilt file store gets no marker

**Found by** an independent tester of the fixes to removals, a model. It is another trigger of [EA1](store-loss-without-a-sign.md).

**How it showed.** Node a4 was stopped, and site b had lost its files. The other nodes of site a lost their packs and started with `files/REBUILD`, or lost every regular file under `files/`.
Both sites said `in_sync`, and the decommission of a4 needed no confirmation. About 30 of 40 documents that were intact on a4 then answered 503.

**Cause.** A node wrote `file-store-lost` only if the directory `files/index` was missing. A new index has no entries for missing packs, and those were the only other sign of the loss.

**Fix.** The store calls the node before it creates an index or removes one for a rebuild, so the marker is durable first. The exception for a new cluster is unchanged.

**Tests.** `TestFileStoreWithoutItsIndexCountsAsLost`, `TestIndexIsUnchangedIfBeforeNewIndexFails` and, on processes, `TestDecommissionWaitsIfIndexesAreRebuiltWithoutTheirPacks`. Both cases of the tester now wait.
In single runs on processes, killed first starts and rolling upgrades from `05315de` and `e7c7479` left no marker, and `REBUILD` on one node and on all nodes ended in `in_sync`.

**Cost.** A node that rebuilds its index counts as having lost its files until its next comparison with a complete source, even if its packs are whole.

**Not covered.** From the code, packs that vanish while the index stays leave no sign if no checkpoint of the index names them yet. That is the open part of EA1.
