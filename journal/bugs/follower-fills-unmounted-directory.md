# GB9: a follower took an unmounted or emptied repository for a new one

**Found by** an independent tester of backups, a model.

**Symptom.** After the volume was unmounted, `run --follow` copied the cluster below the mount point and reported complete runs. No command could read that copy, and the next mount hid it.

**Cause.** `repository.json` was read once per process, and an empty location meant "before the first run".

**Fix.** A run checks `repository.json` and its id before its first write and after each commit. A process that has seen a source never makes a first run. In a directory each write also checks for that file before and after, because a volume can be unmounted and mounted between two commits. A copy that release 0.3 has left below a mount point opens like any repository [without that file](damaged-source-blocks-repository.md). The finder's script passes: each run fails with "mount its volume".

**Tests.** `TestFollowerFailsWhileRepositoryIsEmptied`, `TestDirectoryRepositoryRefusesWritesWhileUnmounted`.

**Cost.** Three more reads of a small object per run, and two `stat` calls per write to a directory.
