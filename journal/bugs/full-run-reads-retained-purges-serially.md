# JQ3: a full run read two objects per retained purge, one at a time

**Found by** an independent tester of backups and the archive, a model. The fix of [JK3](purged-since-misses-old-tombstone.md) caused it.

**Symptom.** With 600 retained purges and 30 ms per request, `backup run --full` made 1,200 reads, at most one per shard at a time, and took 13.9 s instead of 1.7 s.

**Cause.** It read each tombstone and each manifest in a plain loop.

**Fix.** It reads the tombstones with `--concurrency`, and a manifest only if the scan of the shard's purges has a later time.

**Cost.** One read per retained purge remains, because only the tombstone has the stored time. A shard with retained purges is scanned once more.

**Test.** `TestFullRunReadsOnlyTombstonesOfRetainedPurgesConcurrently`.
