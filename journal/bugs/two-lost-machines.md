# N60: two lost machines of one shard could not be replaced

**Found by** two independent testers, models, of the storage core and of the operator's tools.

**Symptom.** `node decommission` said `still in 4 shards` without end, and those shards answered 503 at both sites.

**Cause.** A shard counted as lost only once every listed node had replied, and no replica can move without a majority.

**Fix.** If a shard's majority has been down for `replace_after`, and one of those nodes is being decommissioned, the shard is rebuilt from the other site, provided that site has every
acknowledged step. Otherwise it waits, and the command names `site recover`. If the machines held the site map's majority, `node add` and `node decommission` say so, and `site recover` re-creates that group on running nodes.

**What failed.** The first version counted the dead nodes' replicas as available for a merge, and rebuilt a shard that had gone on alone.

**Cost.** The shard is down for `replace_after`, unless the operator runs `site recover`. A site that has fenced itself meanwhile needs `site resume`, which the command names.

**Tests.** `TestTwoLostMachinesOfOneShardAreDecommissioned`, `TestDecommissionRebuildsAShardOnlyIfThePeerHasAllSteps`, `TestRecoveryMovesTheSiteMapOffTwoDeadNodes`. [Adapted copies](../reproductions-on-release-0.4.md) of both testers' scripts pass.
