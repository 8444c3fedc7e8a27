# GE7: after a graceful restart of both sites with one dead machine, no list is complete

**Found by** an independent tester of edge cases, a model.

**Symptom.** One node of six is dead, and both sites are in sync. After a migration, or a graceful restart of all other processes, lists say `complete: false` at both sites,
and `cursor=now` and unknown ids get 503. Reads, signatures and older cursors work. The machine's return or `site recover` ends it.

**Cause.** With a voter missing, `isProvenByCounters` needs a majority with the verdict `current`. In the test the two running disks are only `compared` when the shard decides, so it
gets `TRUST_PARTIAL`: the dead disk might hold envelopes of an isolation. Nothing records that the two were stopped while in sync.

**Open.** No fix was built. A graceful stop in sync could be recorded, and a majority of such disks accepted. But a final counter proves the end of a run, not that
[no run followed](restore-without-evidence.md#the-fix): one of those disks, restored, may have formed a quorum with the missing one in a later isolation. The rule must therefore also require
anchor files that were not restored, which disks of release 0.1 lack, and belongs in the recovery model first. A wrong rule would answer 404 for an acknowledged envelope.

**Test.** `TestGracefulRestartInSyncWithADeadNodeKeepsListsComplete` is expected to fail. It restarts the cluster, and does not migrate it.
