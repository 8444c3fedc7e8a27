# PB1, PB3, PB4, PB5: the erasure status did not match the disks

**Found by** an independent tester of files, cleanup and erasure, a model.

| Id | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| PB3 | A node returned after a purge and spread its copy. The erasure was reported while three other disks had the bytes. | A node noticed a late copy only if another node's pass asked for one, and a restart forgot it. | A node withdraws its watermark itself, durably: after it has deleted a copy that was repaired since its search, and before it answers the leader if it has received an unconfirmed copy of an unreferenced file. |
| PB4 | A snapshot from before the node's first watermark brought a purge back, and the status said erased. | A node without a watermark counted as having the site's current one. | Each node has a watermark. A new disk stores the site's when it joins, and a withdrawal stores it too. Any other disk without one starts at zero. The status shows a node that is behind its site at once. |
| PB5 | Disk replacements less than a period apart froze the status, and raised `erasure_late`. | A new node's first pass preceded the cleanup, and the next came a period later. | A node with an inherited watermark runs a pass as soon as the cleanup allows. |
| PB1 | `erasure` vanished while the shard of a purge had no leader, or the site was down. | No answer counted as no purge. | `erasure` stays until every shard has answered. |

**Rejected.** The creation time of a data directory as its first watermark: the node can still receive purges from before that time, by a repair or in a Raft log.

**Test.** `TestCopyFromAReturnedNodeMakesItsReceiversRepeatTheirErasure`, `TestSnapshotFromBeforeTheFirstPassMakesAPurgePendingAgain`, `TestFrequentDiskReplacementsDoNotHoldBackTheErasureReport`, `TestSiteWithoutLeadersDoesNotReportAnErasure`.

**Cost.** A new node runs one more pass. Each deleted copy that was repaired or fetched after the node's search causes one too. `erasure` also appears during an election or an outage on a cluster without purges. A node of release 0.3 that has no watermark yet makes all earlier purges pending when it is upgraded, possibly as late, until its pass about one grace period later.
