# GE7: after a graceful restart of both sites with one dead machine, no list is complete

**Found by** an independent tester of edge cases, a model.

**Symptom.** One node of six is dead, and both sites are in sync. After a migration, or a graceful restart of all other processes, lists say `complete: false` at both sites,
and `cursor=now` and unknown ids get 503. Reads, signatures and older cursors work. The machine's return or `site recover` ends it.

**Cause.** With a voter missing, `isProvenByCounters` needs a majority with the verdict `current`. In the test the two running disks are only `compared` when the shard decides, so it
gets `TRUST_PARTIAL`: the dead disk might hold envelopes of an isolation. Nothing records that the two were stopped while in sync.

**Fix.** A node stores that it stopped gracefully, because its observers forget that when they restart too. A majority of such disks, whose anchor files were not restored, counts like one with the verdict `current`.
So do disks of release 0.1, which the operator has called the newest by migrating them. Whether the site was in sync does not matter: such a majority has every committed entry.

**What failed.** The first version took any majority with intact anchors. After a kill in a cut, that would also trust a file system that was rolled back without a reboot, where the shard now waits for the missing voter. `TestDeadNodeAfterSilentStopLeavesOnlyUnknownIDsInDoubt` objected.

**Rejected on paper.** Accepting final counters alone: they prove the end of a run, not that [no run followed](restore-without-evidence.md#the-fix). So after a reboot of the machines, a dead voter still needs `site recover --confirm-newest-disks`.

**Cost.** None.

**Test.** `TestGracefulRestartInSyncWithADeadNodeKeepsListsComplete`. It restarts the cluster, and does not migrate it.
