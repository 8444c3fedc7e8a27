# PS2, PS3: the status confirmed an erasure after a restore of `files/`, and during an election

**Found by** an independent tester of the fixes of [PB1, PB3 and PB4](erasure-status-ahead-of-disks.md), a model.

| Id | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| PS2 | One node's `files/` was restored from before an erased purge. The status showed no pending erasure while three disks had the document. | The watermark is outside `files/`, and the delete counter's detection did not lower it. | The detection deletes the watermark before the counters become equal again. Each pass raises the counter too, because a copy from between a delete and its compaction has the bytes. |
| PS3 | While a shard had no leader, `oldest_purge_at` moved past its pending purge. | An unknown oldest purge was reported as the oldest of the other shards, or as the time of the report. | It is reported as the Unix epoch, which confirms no erasure. `late` depends only on the reported purges. |

**Rejected.** The site's watermark as the time of an unknown purge: it does not cover the archive, and a site that is down reports none.

**Test.** `TestRestoreOfTheFilesAloneMakesAPurgePendingAgain`, `TestOpenReportsARestoreFromBeforeAnErasureUntilOnRestoreSucceeds`, `TestOldestPurgeTimeConfirmsNoErasureWhileAPurgeMayBeUnreported`.

**Cost.** After a restore or a loss of `files/` alone, all earlier purges are pending, possibly as late, until the node's pass about one grace period later. A program that computes an age from `oldest_purge_at` gets decades during an election or an outage.
