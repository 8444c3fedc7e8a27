# RB2: one full disk and one dead machine stop all writes at the healthy site

**Found by** an independent tester of the runbook, a model.

**How it showed.** a3 had under a quarter of its reserve free, and a1 died. A minute later 120 of 120 signatures and 32 of 32 creates at site b got 503. Site a stayed `active`.

**Cause.** Each automatic fence left the case to the other. The fence for quorums needs two nodes down. The fence for space needed a leader in every shard.
An exhausted replica breaks a quorum while its node is up.

**Fix.** The fence for space no longer needs leaders. It also applies if exhausted replicas leave over a tenth of the shards without a quorum. That count comes from the site map,
because such a shard may keep its leader. Without it, a larger site would resume once its file groups had moved, with those shards still blocked.

[DL2](one-exhausted-shard-blocks-writes.md) later lowered the tenth to one shard.

**Not chosen.** Counting an exhausted node as down in the fence for quorums. That fence takes 30 s, never ends by itself, and misses the shards that keep a leader.

**Tests.** `TestSiteWithAnExhaustedAndADeadNodeFencesItselfUntilThereIsSpace` fails without the fix, and passed ten times. `TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards` covers the count.
A first version of the process test passed without the fix: no shard loses its leader unless a3 has fallen behind, so the test now writes before the kill.
The tester's script signs 120 of 120 with three and with five nodes.

**Cost.** Writes stall for about 10 s, and are then `single_site`. As in the fence for quorums, the site cannot check that the peer has caught up on a leaderless shard.

**Left.** `node decommission a1` waits until a3 has space, since a shard without a quorum cannot change its members. The command and the runbook now say so, and site b serves meanwhile
(1,552 of 1,552 reads in the tester's procedure). An exhausted node's replicas are not moved away in advance.
