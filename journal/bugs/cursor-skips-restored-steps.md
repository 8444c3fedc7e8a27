# HU2, EF1: a feed cursor silently skipped restored steps

**Found by** an independent tester of the records and the witness, a model. A developer found EF1 by reading the code.

**How it showed.** An isolated site acknowledged 16 creates, a consumer read 8, and the site crashed. It resumed on one old and one stale disk, and merged the creates from the third.
The consumer's cursor never got 3 of them, and no error.

**Cause.** The group used its last log positions again, for the same steps in another order. A cursor detects a reused position by a later time than it has seen, but a restored step keeps its old time.
EF1 weakened the same check: each encoding rounded a cursor's times up from a new base. The time for a log that the answering site lacks rose with every page, by 30 s in 1,000 pages of the test.

**Fix.** From cluster version 4, a restored step or purge records when it was restored, also if it was merged from the peer's skipped entries. Cursors store and compare that time, so such a cursor gets 400, as after any restore.
The base of a cursor's times is a multiple of their unit. Which steps are restored or held has not changed.

**Tests.** `TestCursorIsLostIfARestoredRowReusesItsPosition`, `TestProposerSetsTheTimeOfCommandsThatMayRestoreSteps`, `TestCursorStoresTheRestoreTimeOfAnEvent` and `TestCursorTimeDoesNotRiseWithRepeatedEncoding`.

**Cost.** The consumer must read the feed again, although no event is lost. A restored step takes about 20 more bytes. Rows that were restored before cluster version 4 have no such time.

**Rejected.** Retiring the group, or raising its log position, changes the recovery, where [earlier changes lost data](committed-tail-is-dropped.md).
Rewinding the cursor needs the first reused position, which the other site does not know, and would hide a real loss.
