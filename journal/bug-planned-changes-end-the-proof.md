# TG1, TG2: planned changes at one site block a decommission at the other

**Found by** an independent tester of files and members, a model. Both were caused by the fix of [TF1](bug-sites-vouch-for-each-other.md), and never released.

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

**Cost.** `safe-to-stop` asks each node once more, and refuses until the renewal, or for as long as a restarted node checks its packs. The first moves to a new node wait for a renewal too. No format changes.

**Not covered** (from the code, not reproduced). Nothing makes a removal wait for the renewal after its last move. If two running nodes of one group exit before it, the proof ends, and the operator must confirm.
