# RE1: a merge drops acknowledged steps whose files return later

**Found by** an independent tester of the recovery, a model.

**How it showed.** A site of six nodes signed alone, lost power and was recovered on empty disks. Its intact disks then returned one at a time, as the runbook says.
9 and 21 of about 300 signatures stayed lost, and their quarantined replicas were deleted.

**Cause.** The steps of the last 100 ms were only in the Raft logs. The merge left out such a step if the site lacked its file, supposing that cleanup had deleted the
file of a step that never took effect. But the file was on a disk that had not returned yet.

**Fix.** Every step that may have been acknowledged is restored, and its file becomes owed. That is the rule by which the merge already decided on forks, so it also
covers a tentative step after a reported loss.

**Test.** `TestReturnedDiskRestoresAStepWhoseFileArrivesLater` fails on 6375e6b, and passed ten times with the fix. The tester's script passes.

**Cost.** If such a step was never acknowledged and its file is really gone, its envelope answers 503 until the file is uploaded again.

**What failed.** The test first located the file's copy before the signature, whose upload replaced that pack.
