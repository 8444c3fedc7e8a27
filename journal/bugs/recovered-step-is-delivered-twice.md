# NI1: the feed delivers a recovered step twice

**Found by** a model that compared the manual of release 0.3 with its earlier text.

**Symptom.** A consumer read a `single_site` step. The site lost its disks and was recovered, and one disk returned. The consumer's next page had that event again, with the same id. The manual promises one delivery in a chain of cursors; `b396621d` had dropped the caveat.

**Cause.** The merge appends the step at a new position of the log, and a cursor holds only positions. The checker `feed` allowed one such repeat after a merge.

**Fix.** A cursor whose last event was lost with its group remembers the positions after the last surviving row as its *lost range*. It skips a restored step whose original position is in that range.

The position alone is no proof: the disk of a deposed leader has uncommitted entries at positions that the group has used again, and a merge restores those too. So the step must have been final
by commands below the source's stored commit index, or lie within the 100 ms of the cursor's last event, which is less than an election takes. Otherwise the cursor gets 400, as the manual allows after a disaster.
The checker's tolerance is removed.

**Cost.** A new cursor format and one field in a restored step, from cluster version 6. The 400 follows the merge of a damaged disk, or of the last entries of one that stopped before the cursor's last event.

**What remains.** A step still comes twice, with one id, if its row was removed without a re-seeding: the chosen branch of a fork, where the repeat tells the consumer the result.
A step that a doubtful takeover has skipped is the subject of [PF11](skipped-step-is-delivered-twice.md).

**Tests.** `TestRecoveredStepIsDeliveredOnceInAChainOfCursors`, `TestCursorSkipsOnlyTheRecoveredStepsThatItHasDelivered`, `TestRestoredStepIsSkippedOnlyWithProofOfItsDelivery`.
