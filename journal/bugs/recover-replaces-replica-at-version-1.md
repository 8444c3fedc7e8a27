# TK2: at cluster version 1, `site recover` replaced the only current replica by the other site's older copy

**Found by** an independent tester of recovery and upgrades, a model.

**How it showed.** One node of site b still ran `05315de`. Site a completed 24 envelopes alone, and two of its three data directories were restored.
After `site recover a` all 24 envelopes went back to version 1 at both sites, and were sealed again with `two_site`, although the third node had every step.

**Cause.** A recovery request gave up any shard without a majority, and quarantined its last replica. That is safe only because the new group is held until the quarantine is merged.
Version 1 has neither holds nor merges, and its seeder did not look at the quarantine. The unaided rebuild from quarantined voters relied on the same hold.

**Fix.** At version 1 the site gives up a shard only if the other site has every acknowledged step, whatever the operator requests. While a running node of the site has an unmerged replica,
an empty group seeds only under that same condition, starts no shard, and does not answer "empty" to the other site. That covers a shard that a ballot or a node of `05315de` has given up. The waits of `site recover` name the upgrade.

**Tests.** `TestRecoveryAtTheInitialVersionKeepsTheOnlyCurrentReplica` on processes, `TestQuarantinedReplicaKeepsAGroupEmptyAtTheInitialVersion`, `TestUncoveredShardIsRebuiltFromQuarantinedVotersOnlyIfTheyCanBeMerged`.
The tester's script now gets only 503. After the last node's upgrade and `site recover a`, both sites serve 24 of 24.

**Cost.** At version 1 a shard that has lost two disks answers 503 until the upgrade is finished, unless the witness confirms that the other site has all its steps.

**Tried.** Keeping the group empty whenever a replica is quarantined was simpler. But after the loss of two disks of a site that was in sync, both sites then answered 503 until the upgrade.

**Limit.** A node of `05315de` that leads the site map or the empty group has no such check. `site recover` still bootstraps a site whose running nodes are all empty, and version 1 reports no loss then.
Refusing that could stop the upgrade for good: a dead node holds the version until its decommission, which needs a site map.

**TP3, the cost as a tester met it.** With all of site b on `05315de` and in sync, two wiped disks at site a gave 503 there until the upgrade was finished, also under `site recover`, which had helped on `e7c7479`. Site b served.
Nodes of `05315de` cannot confirm that they have every step, and overriding that was the cause of TK2.
