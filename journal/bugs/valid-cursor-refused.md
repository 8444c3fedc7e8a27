# HI2: a valid cursor got 400 during a catch-up

**Found by** an independent tester of client histories, a model.

**How it showed.** A cursor that followed restored steps got 400 at the other site until that had caught up.

**Cause.** Its time was compared with the last row of the mirror, an earlier row. A restored step keeps its old time, so times do not rise along a log.

**Fix.** Times are compared only for a position that the site holds.

**Tests.** `TestCursorBeyondTheMirrorMayHaveAnOldTime` fails without the fix. The tester's script passes.

**Cost.** A site that is behind may refuse a lost cursor only after its catch-up.
