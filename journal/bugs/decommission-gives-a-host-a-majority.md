# GL6: after a decommission, one host acknowledged signatures alone

**Found by** an independent tester that followed the leads of others, a model.

**Symptom.** Three hosts had two nodes each. One died, and its first node was decommissioned without a flag. A second host, cut off from all others, then gave `single_site` receipts, and 4 to 7 signatures were lost with it.

**Cause.** The planner lifted its limit per host for every decommission, because the command was meant to have checked the hosts. That check [counted the dead neighbor](dead-node-counts-as-a-domain.md).

**Fix.** The site map records `--allow-rack-loss`, and only that lifts the limit. If a host fails after the command, the moves wait, and a repeat with the flag continues them.
Three other places could give a host a majority:

| Place | Rule now |
| --- | --- |
| Five replicas on hosts of 5, 1 and 1 nodes | The site stays at three replicas. |
| A bootstrap beside a silent host | One node of that host is listed, although it has not joined. |
| The re-creation of a lost shard | A substitute shares a host only if the group has no majority otherwise. |

The script keeps all 40 envelopes. Groups that release 0.3 has placed on one host are reported as `shared_host`, and spread once a third host runs.

**Cost.** A decommission that release 0.3 has started with the flag needs it again after the upgrade.

**Tests.** `TestDecommissionWaitsIfItsHostFailsAfterwards`, `TestNewGroupsBesideADeadHostGiveNoHostAMajority`, and `TestMemberChangesLeaveOddGroupsWithoutAHostMajority`,
which checks every intermediate placement of random layouts, additions, failures and decommissions.
