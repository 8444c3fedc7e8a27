# DL2: an exhausted and a dead node block a few shards without end

**Found by** a model's reading of the fix of [RB2](full-and-dead-node.md), and reproduced by a developer, a model.

**How it showed.** With five nodes per site, 11 shards and `replace_after` at 5 s, a4 had under a quarter of its reserve free, and a5 died. They shared one shard.
From 30 s until the end of the run at 45 s, 5 to 13 of each 100 creates at site b failed, and site a stayed `active`. For 15 s before that most creates failed, which was not traced.

**Cause.** The fence for space needed over a tenth of the shards to lack a quorum, or one file group. File groups move away from the dead node, but a shard without a quorum cannot.

**Fix.** One shard suffices. The rule now ignores the replicas that a move is adding, since a move to an exhausted node would otherwise fence a site whose voters work.
In the same case the site was fenced after about 10 s, no later create failed, and it resumed within 10 s of having space.

**Tests.** `TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards` demands the fence for one shard of 256, and fails without the fix. `TestShardNodesBeforeMoveOmitTheNewReplica` covers the move. The case on processes ran once per build, and is not in the suite.

**Cost.** All writes are `single_site` until the node has space or the dead one returns, where before a few percent failed. The fence for lost quorums without a full disk still needs over a tenth of the shards.
