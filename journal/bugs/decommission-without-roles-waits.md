# CI17: a decommission did not end although the node had no role

**Found by** `serafin check --seed 3960484076 --duration 2m --rate 150` on ff7caa7, once, on an overloaded machine.

**How it showed.** The decommission of b1 overlapped that of a4, two pauses and a kill of site b. Two minutes after the workload, b1 was in 0 shards and 0 file groups, no node was down, and b1 was still a member.
The audit found no loss. The seed did not repeat it, so which of the causes below applied is not known. The first two fit: the check has a grace period of 3 s and a cleanup round every second.

**Causes.** Reading every condition of a removal gave three that could stay false without end.

| Cause | Fix | Tests |
| --- | --- | --- |
| After a restart, a node's surplus copies are stray files, which it must hand off before its removal. It deletes one 2.5 s after it has seen it on all replicas. If cleanup deleted the replicas' copies within that time, the handoff began again | A node outside the list also deletes a copy that it has seen on all replicas, and that all of them have since collected. It looks for the new copies in the round that made them | `TestDecommissionEndsIfCleanupDeletesTheHandedOffFiles`, `TestHandoffEndsIfCleanupDeletesEachNewCopy`, `TestOnlyAStrayFileThatAllReplicasHaveCollectedIsEvictable` |
| A mark on a node ends with evidence from both sites, which takes three round trips. Each cleanup round commits a new site map, and a repair that was planned on the older map was refused. With rounds more frequent than the query, none was committed | The repair is planned on the newest map if only cleanup has changed it since the queries began | `TestDecommissionEndsIfACleanupRoundOverlapsEachEvidenceQuery`, `TestRepairAdoptsOnlyTheChangesOfCleanup` |
| A node that could not reach the other site kept its copies of deleted files | See [FS4](handoff-in-link-cut-revives-files.md) | `TestHandoffWithoutThePeerSiteKeepsTombstones` |

On processes, the first (grace period 1 s) and the second (`--gc-interval 200ms`, a round trip of 100 ms) each kept a decommission waiting until the test's limit of 2 minutes. With the fixes each test ends in about 25 s.

**Waits that remain.** They end with their cause: a replica of a stray file's group that is down, a lost file that is not accepted, an unmerged quarantine, and the other site's absence while a mark lasts.
From the code, two degraded replicas of a group can also delay a handoff, if a substitute has a tombstone of a file that is in use.

**Rejected on paper.** Pinning the new copies during the 2.5 s does not work, because each round has a fresh epoch. Renewing them does not work for a shorter grace period.

**Cost.** One more lookup per replica and handed-off batch.
