# GK8: two paused nodes acknowledged signatures after `site fence`

**Found by** an independent tester of records, a model.

**Symptom.** In a link cut, two of five nodes were paused, and `site fence` succeeded. When they resumed, 3 to 14 of 128 signatures got a `single_site` receipt.

**Cause.** The command took an unreachable minority of the site for stopped or isolated. Two nodes are a majority of a shard, and a resumed node is neither.

**Fix.** The [freshness round](../freshness-rounds.md) before a request brings the fence, also a pending one. A request can have passed that round before the fence, so its node makes a second round between the commit and a `single_site` receipt,
also that of an upload. If it then finds a fence, a replaced group or no quorum, it answers `outcome_unknown`. The round is at the node that answers, not at the leader: it needs no new state in the shard, and follows the commit all the same.

The command's own check stays, because it is all that a cluster below version 6 has.

**Cost.** A second round trip inside the site for each `single_site` write.

**Tests.** `TestNodesThatMissedACommandDoNotContradictIt/fence` failed in 3 of 3 runs without any round, and `/fence_during_a_request` in 3 of 3 without the second one. The tester's script got no receipt in eight clusters.

**What failed.** The first test separated the nodes before the command, and passed without the fix: the command waits 1.3 s for the peer's consent, by when they knew that they were isolated.
A version that delayed the commit with slow disks passed too. The test now separates them 600 ms before that wait ends, and withholds the requests' bodies.
