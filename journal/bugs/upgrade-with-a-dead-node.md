# RB4: an upgrade with one dead machine never finishes

**Found by** an independent tester of the runbook, a model.

**How it showed.** a3 died under `05315de`, and all other processes were upgraded. `node decommission a3` never ended, although site b had all files, and the cluster stayed at version 1.

**Cause.** The version waited for the removal of a3. The removal waited for the comparison of both sites' files, which needs version 2.

**Fix.** A node no longer holds the version if a majority of its site reports that it is being decommissioned and has been down for `replace_after`. Any node can ask, so one dead node at each site works too.
An older program has no handler for that call, and so gives no consent. If the node returns with an older program, it is refused like any other.

**Rejected on paper.** Trusting the owed lists alone under version 1 would remove a node without proof that its files exist elsewhere.

**Test.** `TestUpgradeFinishesWithADeadNodeAtEachSite`. It also requires that a dead node holds the version until its decommission starts.

**Cost.** Such a node can return, or have its decommission cancelled, only with the new program.
