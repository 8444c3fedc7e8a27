# N59: one full node blocks all file moves of its site

**Found by** independent testers of the storage and of the operator's tools, both models.

**How it showed.** With one node inside its reserve, neither a decommission nor the repair of a dead node ended. New nodes freed nothing at a full site.

**Cause.** A phase needed every target replica to copy, and the blocked moves kept all 256 slots.

**Fix.** Nodes report a full disk to the planner. A phase ends without one full replica, because the other two are a write quorum. A move with more full replicas is redirected to nodes with space. A full node gets a replica only in an eviction that has no other candidate.

**Tests.** `TestMovesLoseNoFileAndConvergeWithFullNodes` runs the rules against random faults and full nodes, and fails with the fix taken out. The testers' three scripts pass. The one that adds nodes to a full site first failed with the exit of a1, and passed after the last two changes in `records-ignore-reserve.md`.

**Cost.** Files that a full replica lacks have two replicas until it has space, as they did before the move. The site map's leader asks every live node in each round of repair, and every 2 s while one is full. Moves still wait while fewer than two nodes of the site have space.
