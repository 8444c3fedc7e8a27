# GE14: A rebuilt site forgets the last backup

**Found by** an independent tester of edge cases, a model.

**Symptom.** After a rebuild of site b and the loss of site a, `SerafinBackupOld` resolved, and the status said "none".

**Cause.** The time is in each site's own map, and only a backup wrote it.

**Fix.** Two nodes of each site ask the peer for its time every 5 s, and record a later one. That also repairs a site that release 0.3 has rebuilt. The alert is still silent before the first backup, as documented.

**Tests.** `TestRebuiltSiteLearnsTheTimeOfTheLastBackup`. The tester's script passes.

**Cost.** One new method, which release 0.3 refuses, and two small calls per site every 5 s.
