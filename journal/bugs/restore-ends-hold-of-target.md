# GB4: the restore of one envelope ended a hold and the retention of the target cluster

**Found by** an independent tester of backups, a model.

**Symptom.** The source cluster had placed and released the same hold and period later than the target. After `restore --envelope` the target had neither, and a purge got 204.

**Cause.** The restore joined the backup's releases, which ended every placement with a lower revision. It replaced the quota in the same way.

**Fix.** The command sends only active placements, and the node drops any release that it gets. A quota is set only if the tenant has never had one, and with revision 1, so that it also yields to a concurrent command. The command prints each restriction that stays released. If an unrelated release in another cluster outranks a placement of release 0.3, it sends the placement again under a writer id derived from the source cluster.

**Tests.** `TestRestoreEndsNoRestrictionOfItsTarget`, `TestLegacyHoldOfOtherClusterOutlastsUnrelatedRelease`. The first fails without the fix. The finder's script passes.

**Cost.** A restore no longer brings back a release that the cluster has lost.

**Alternatives and limits.** Nothing records which restrictions an earlier restore has ended, so the upgrade notes ask for a check.
