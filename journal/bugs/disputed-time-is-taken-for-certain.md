# JH7, JH9, JH11: a disputed time pruned a backup, reported an erasure and revived deleted files

**Found by** an independent tester that checked recorded histories, a model. Release 0.3 has all three; they are the rest of GL1 and GL3.

**Symptom.** Site b is down, site a restarts with a wrong time server, and only the witness contradicts it.

| Id | Clocks | Result |
| --- | --- | --- |
| JH9 | 15 days ahead | `backup prune` deleted envelopes that were purged 15 s earlier. |
| JH11 | A day ahead | After site b's return, 7 of 18 purges were shown as erased while every disk had the document. |
| JH7 | Behind by a node's downtime | That node's copies of deleted files counted as recent uploads, and were served at both sites. |

**Cause.** The fix of GL1 gave the bounds of a dispute only to the shards. These callers took the best guess.

**Fix.** Each takes the bound that is safe for it. A prune takes the earliest possible time, or its own clock if that is earlier. The erasure's watermark advances, and the age of a copy is measured, only at an undisputed time.

**Tests,** which fail without the fix: `TestDisputedTimeDoesNotReviveADeletedFile`, `TestPruneKeepsARecentPurgeAtADisputedTime`, `TestErasureIsNotReportedByADisputedTime`. The tests of the vote check both bounds after each round.

**Cost.** At a site that has restarted without a second location that confirms its time, an unreferenced upload from before the restart answers 503, and a prune deletes nothing.
