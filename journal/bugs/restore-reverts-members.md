# RB1, MB1: a restored site undoes later member changes

**Found by** an independent tester of the runbook, a model (RB1), and by the model that fixed it (MB1).

**How it showed.** Site a was restored from snapshots that predated the replacement of a3 by a4. The old roster replaced the new one at both sites. The decommissioned a3 was
admitted again and got all data. a4 was never admitted, so its disk was never merged. With two machines replaced, the site could not be recovered.

**Cause.** The roster with the highest version won, and a map raises that version to the wall clock after every cold start and ballot. So `adoptRoster` never saw a newer roster.

**Fix.**

- Additions and removals are both final, so every process now merges rosters: the union of the removals, and the union of the other members. A result that has more than the newer input gets a
  higher version, so the map adopts it. That also works if only the other site or the witness knows the change. Formats and messages are unchanged, and an older program takes the result as any newer roster.
- A ballot adopts the roster before it records the disks.
- A removed node that the old map lists is down, and expires at once. Its decommission cannot be cancelled. Its shards and files follow the rules for any dead node.
- MB1: if all nodes of the old map's group had been replaced, nobody started a ballot: the old nodes had no replica of the map, and the new ones were not in it. A new one now does so during `site recover`.

**What failed.** With the merge alone, `site recover` did not finish. The failure detector reports a node that it has never monitored as up, so the repair waited for replies of the removed node.
A version step of 1 per merge can give two different rosters one version, and then the witness and the map ignore the better one.

**Tests.** `TestRosterOfARestoredMapUndoesNoChange`, `TestRestoredSiteKeepsLaterMemberChanges` (`map_group_replaced` for MB1) and `TestRestoredSiteMergesTheDisksOfNodesAddedLater`.
The last one requires every file on the two intact disks, and every envelope whose shard and file were there. The rest of the `single_site` writes of that case were on the overwritten disks only, and are reported as lost.

**Cost.** The snapshot of a node that was decommissioned afterwards cannot be used, so take new snapshots after a decommission. If such a node is started while no process that knows of its removal
can be reached, it serves (K43), and is cut off without a handover when the removal becomes known. A cluster in which `fa3a08f` has already undone a change is not repaired, because no process has the lost roster.

**Snapshots from before the replacement of all machines** were tried by hand, with every other disk destroyed. The witness knew of the removals, so the restored nodes stopped.
With the old configuration directories and an empty witness the site recovered, and served its envelope once the other site was rebuilt. The runbook has that procedure. No test covers it, and a removed node's disk still cannot be merged into a running site.
