# OT7: two new nodes at the other site kept the decommission of a dead node from ending

**Found by** an independent tester of the operator's tools, a model. It was caused by the fix of [FI4](decommission-trusts-rebuilt-peer.md), and was never released.

**How it showed.** b4 and b5 joined while the dead a3 was being decommissioned. a3 stayed a member without a role, and both sites stayed `catching_up`.

**Cause.** The mark on a3 had no tokens of the two nodes, so they counted as the two holders of a lost file.

**Fix.** A node that has joined since the mark counts only if it and the other changed nodes could be all three replicas of a group. An earlier holder deletes its copy only once all of those have the file.

**Rejected on paper.** Updating the mark after each single change would also allow a rolling restart. But a node can get its certificate while the other holder of a file is silent, so two losses in turn could go unnoticed.

**Test.** Four new cases of `TestPeerSiteThatMayHaveLostFilesDoesNotReplaceAFailedNode`. The tester's script failed twice without the fix, and passed twice with it.

**Cost.** Three changed nodes at the other site during the fetch, even three new ones, still make the operator decide. That is intended and no remaining bug: they could be all holders of a file, and the wait deletes nothing.
