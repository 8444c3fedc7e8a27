# PB2, PK1: a repair gave a purged file a new grace period

**Found by** an independent tester of files, cleanup and erasure, a model (PB2), and by a developer, a model, who varied that case (PK1).

**Symptom.** With `erase_within` below the grace period, a purged file stayed for three deadlines. PB2: a node was stopped for 3 s around the cleanup round. PK1: a disk was replaced shortly before the purge.

**Cause.** A repaired copy has the time of its repair, and cleanup applied a whole grace period to it. A postponed or overdue candidate also waited behind all younger records of its queue, and a pass searched only when its watermark could advance.

**Fix of PB2.** A copy of the origin deleted has no grace period, because its site had ruled out a recent upload. Every pass searches, and hands the overdue files to the next round (`ExpediteCandidates`).

**Open: PK1.** A copy of the origin confirmed or uncertain may stand for a recent upload, so it keeps its grace period. The status shows the purge as pending meanwhile. A deadline of at least twice the grace period covers it. A fix needs a second time in each record: a backdated copy would escape the search for late copies, and count as restored.

**Test.** `TestShortRestartDoesNotRenewTheGracePeriodOfAPurgedFile`. `TestDiskReplacementDoesNotRenewTheGracePeriodOfAPurgedFile` is expected to fail.

**Cost.** A pass whose watermark cannot advance reads the index too.
