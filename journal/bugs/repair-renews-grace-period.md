# PB2, PK1, QE2: a repair gave a purged file a new grace period (QE2 is open)

**Found by** an independent tester of files, cleanup and erasure, a model (PB2), and by a developer, a model, who varied that case (PK1, QE2).

**Symptom.** With `erase_within` below the grace period, a purged file stayed for three deadlines. PB2: a node was stopped for 3 s around the cleanup round. PK1: a disk was replaced shortly before the purge. QE2: two disks of one file group were.

**Cause.** A repaired copy has the time of its repair, and cleanup applied a whole grace period to it. A postponed or overdue candidate also waited behind all younger records of its queue, and a pass searched only when its watermark could advance.

**Fix of PB2.** A copy of the origin deleted has no grace period, because its site had ruled out a recent upload. Every pass searches, and hands the overdue files to the next round (`ExpediteCandidates`).

**Fix of PK1.** A repaired copy stands for an upload that the lost disk may have had, and that upload has reached a second node. So a delete ignores the time of one repaired copy if every node of the list answers, and both other replicas have confirmed copies whose grace period has ended.
The check of the other site follows the same rule. No record changes, and a node of release 0.3 only keeps the file longer. References and pins are checked as before.

**Open: QE2.** Two repaired copies may stand for both copies of an upload, so they keep their grace period. The status shows the purge as pending meanwhile. A deadline of at least twice the grace period covers it.
Only the repair can rule that upload out, and it would need a further field in each record: a backdated copy would escape the search for late copies, and count as restored. That was not tried.

**Tests.** `TestShortRestartDoesNotRenewTheGracePeriodOfAPurgedFile`, `TestDiskReplacementDoesNotRenewTheGracePeriodOfAPurgedFile`, `TestRepairedCopyKeepsItsGracePeriodOnlyIfItMayHideAnUpload`, and the simulation of cleanup, whose repairs now store confirmed copies.
`TestTwoDiskReplacementsDoNotRenewTheGracePeriodOfAPurgedFile` is expected to fail.

**Cost.** A pass whose watermark cannot advance reads the index too. A check reads each deletable copy's index entry twice, and a batch with a repaired copy takes one more call.
