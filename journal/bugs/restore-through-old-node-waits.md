# PH5: holds of version 6 are not restored through a node of release 0.3

**Found by** a review, a model.

**Symptom.** During a rolling upgrade, `backup restore` of a repository from cluster version 6 got 503 for a hold whenever a node of release 0.3 took the request and an upgraded node led the shard.
The wait was not endless: a repeat through an upgraded node succeeded, and otherwise the restore failed after `--retry-timeout`.

**Cause.** An upgraded node drops a policy's placements below version 6. An old node passes them on as unknown fields, and the leader then waits for that version.

**Fix.** The description of the cluster has its version, and below 6 the command drops the placements itself.

**Test.** `TestHoldsOfVersion6AreRestoredThroughNodesOfRelease03` fails without it.

**Cost.** None.
