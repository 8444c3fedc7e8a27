# OU1, OU2: the automatic fence counted a new replica as a voter

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A site with an exhausted node and a replaced disk resumed, or never fenced itself. A site of five nodes with a dead node and a replaced disk never fenced itself.
In both cases shards lacked a write quorum, and their writes failed at both sites.

**Cause.** The rules counted every live node of a shard. A replica on a replaced disk votes only after its promotion, which needs the quorum that is missing.

**Fix.** Each node reports its replicas that are not voters, and the rule for space omits them. One dead node suffices for a look at the leaders while any shard is changing its replicas.
That fence still needs over a tenth of the shards without a leader for 30 s. A site that is fenced for space does not resume in that state either, since a full node that stops no longer reports its disk.

**Tests.** On processes `TestSiteWithAnExhaustedNodeAndAReplacedDiskFencesItselfUntilThereIsSpace` and `TestSiteWithADeadNodeAndAReplacedDiskFencesItself`.
`TestNonvotingReplicaDoesNotCountTowardsTheQuorumOfItsShard` and `TestOneDeadNodeCanBreakTheQuorumOfAnUnstableShard` also cover the cases that must not fence. `TestSiteResumesOnlyWithSpaceAndLeaders` covers the rule for resuming.
A first form of the first test passed without the fix, so it now resumes the site once the new disk is admitted.

**Cost.** After a dead node and a replaced disk, the site needs `site resume`, as after two dead nodes. Nodes of earlier releases report no replicas, and count as before.
