# GO1: a replacement in a site of six left groups of four

**Found by** an independent tester of the operator's commands, a model.

**Symptom.** `node add` and then `node decommission` left four groups with four voters, two of them on one host. Without that host their actions answered 503 at both sites, for good.

**Cause.** Growth stopped when the site fell below seven members, and a group shrank only if it had more replicas than the site had members. Four was a final size.

**Fix.** Every group converges to the size that the members allow, downwards too, which also repairs the groups that release 0.3 has left at four. A step removes an evicted replica, or while all are up the one that shares the most
failure domains. It is taken only if the rest keeps three hosts and its racks; otherwise the planner moves the replica first. Growth starts only if enough nodes have space to finish it.
`shared_host` now also counts a host with half of the voters. The script passes for each of the three hosts.

**Rejected on paper.** Finishing the growth to five leaves a site of five members unable to re-create a dead node's replicas. Always removing the decommissioned replica first turns hosts of 2, 2 and 1 replicas into 2 and 1.

**Cost.** A site of seven that loses a member by a decommission drops to three replicas, as the manual's table says, and copies them again when it regains one. So add the new node first.

**Tests.** `TestReplacementInASiteOfSixLeavesThreeReplicas`, `TestMemberChangesLeaveOddGroupsWithoutAHostMajority`. `TestGroupShrinksOnlyIfADecommissionLeavesTooFewNodes` expected a group of four,
and is now `TestGroupShrinksOnlyIfADecommissionLeavesFewerThanSevenNodes`.
