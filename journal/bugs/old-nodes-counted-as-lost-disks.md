# HR2, HR3: running nodes of release 0.3, and added nodes, counted as lost disks

**Found by** an independent tester of recovery, a model, in the first version of the wait for [former voters](../former-voters.md). No release had it.

**Symptom.** During a rolling upgrade, a site lost power and one node returned late. All disks were intact, but the shards that an upgraded node led asked for `--confirm-data-loss`.
The same happened after the awaited disk had returned, if a node had been added meanwhile and one other disk was old.

**Cause.** A node of release 0.3 answers without a proof, and counted as pending. An added node has neither a disk nor an anchor, like a replaced machine, and is in the set as soon as a replica is to move to it.

**Fix.** An answer without a proof counts as unrefuted, as the node's anchor does after its upgrade. So that this hides no replaced machine of release 0.3, the set names those that have started without an anchor when the group is re-created.
A node that the map lists as invited, and whose earlier run no process has seen, starts with a complete anchor.

The tester's reading gave four more corrections. The seeder reports replaced machines as release 0.3 did if an old site map has recorded no set. A lagging replica's declaration no longer drops the sets.
The shard itself, and not only the check ahead of the command, refuses `--confirm-newest-disks` for disks that are known to be old. A node whose replicas await files is not removed while it runs. The first and the last have no test.

**Tests.** `TestRunningNodesOfRelease03AreNoMissingDisks`, `TestAddedNodeIsNoLostDisk`. Both of the finder's scripts pass.

**Cost.** A machine of release 0.3 that is replaced and restarts again before the group is re-created is not recognized, as in that release.
