# TG1, TG2, ER1: planned changes at one site block a decommission at the other

**Found by** an independent tester of files and members, a model. Both were caused by the fix of [TF1](sites-vouch-for-each-other.md), and never released.

**How it showed.** Two of the five nodes of site a were dead. The three nodes of site b were restarted in turn, each when `safe-to-stop` allowed it (TG1), or two nodes were added to site b (TG2).
The decommission of the dead nodes then waited with `catching_up` and `files_uncovered` until `--confirm-data-loss`, although no file was lost.
Before the fix, TG2 repeated at the first attempt. TG1 repeated in none of ten single rounds of restarts, in the one run with four rounds, and in every run that held the bulk channel during the restarts.

**Cause.** An exhaustive certificate ends when two tokens of its group change, and no comparison can replace it while two nodes of the other site are absent. Only a renewal between the two changes keeps it.

- Nothing waited for that renewal. It also ran in the loop of the comparisons, so a slow link delayed it (TG1).
- A move made both new nodes members at once. They counted as two changes, although they had been sent no file (TG2).
- A certificate was not renewed after a move. A later restart of a former member therefore counted, together with the next change (from the code).

**Fix.** The rule of two changes stays for every node that may hold a file.

- Renewals have their own loop, which makes no calls, and follow every new view.
- `safe-to-stop` collects the certificates, and refuses if a group would lose its last valid one, or if a live member has no token yet.
- A node that is joining a group does not count for an exhaustive certificate, unless it was a member when that was issued. A replica reports its copy pass only once it has renewed under the joining nodes' tokens, so the switch comes after that.

**Rejected on paper.** Leaving out joining nodes is not enough by itself: a small group switches before the renewal, and they then count.

**Tests.** `TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite` runs both cases on processes. The rules have `TestStopOfASecondNodeWaitsForTheRenewal`, `TestMoveToTwoNewNodesWaitsForTheRenewal`,
`TestRestartOfAFormerMemberDoesNotCountAfterTheRenewal` and `TestMemberThatIsJoiningAgainCountsAsChanged`.
Single runs on processes also passed with four rounds of restarts, with five nodes at site b, with three added nodes, and with two nodes of site b decommissioned together.

**Cost.** `safe-to-stop` asks each node once more, and refuses until the renewal, or for as long as a restarted node checks its packs. The first moves to a new node wait for a renewal too.

## ER1

**Found by** the model that fixed TG1, in a test of that fix. With the same two dead nodes, three nodes were added to site b, and its first three were decommissioned together. The decommission at site a then waited in seven of seven runs.

**Cause.** Only a move with a joining node waited for a renewal. Three quick moves that promoted substitutes replaced every replica with a certificate before a new one had its own.
From the code, two removed nodes could also exit before the renewal that follows their last move, and count as two changes.

**Fix.** A replica without a certificate delays every announced move of its group. A running node is removed only once each group that has a valid certificate has one from after that node's last move.

**Tests.** The case `replaced_nodes` of the process test, and `TestRemovalOfAFormerMemberWaitsForTheRenewal`.

**Cost.** A move that directly follows another, and the removal of a running node, wait for a renewal. An exhaustive certificate lists its members, in a message that no release sends.

**Later.** The [audit of references](../reference-audit.md) and its removal rule replaced this mechanism and its unit tests, and closed what is called open above.
