# JQ4: in an outage of the store, an interrupted backup command ran for twice `--retry-timeout`

**Found by** an independent tester of backups and the archive, a model. The fix of JB1 caused it.

**Symptom.** `run --follow --retry-timeout 1h` still ran 100 s after SIGTERM.

**Cause.** The write and the release of a lock ignored the interruption for the whole retry timeout.

**Fix.** Each ends 30 s after the interruption. So does the write of a checkpoint pin.

**Cost.** If the store stays down for longer, the lock remains until `backup unlock`.

**Test.** `TestInterruptionEndsRetriesOfLockRequests`.
