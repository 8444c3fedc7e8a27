# HB3: an unmount during a run left its lock, which blocked every prune

**Found by** an independent tester of backups, a model.

**Symptom.** The volume was unmounted for 4 s during a run of `--follow`. Later runs were complete, but each prune failed on a lock of the live follower.

**Cause.** The fix of GB9 guarded only writes. The deletion of the lock succeeded on the empty mount point, so the process forgot the lock.

**Fix.** A deletion checks the mount before and after, as a write does. The process then deletes the lock before it takes its next one. The finder's script passes, and no lock remains.

**Tests.** `TestLockIsDeletedAfterRemount`.

**Cost.** Two `stat` calls per deletion. Without `repository.json`, `unlock` on a directory fails until `run --repair` has replaced it.
