# TF4: a resumed bulk send failed with 400 after a rebuild

**Found by** an independent tester of the fix of [TC1](later-bulk-call-replays-lost-rows.md), a model. The bug was in no release.

**How it showed.** Row 0 was lost with its site. The repeated call got 400 "omits row 0", and only a third call succeeded.

**Cause.** After the lost rows were found, the selection of rows went on behind those of the refused attempt.

**Fix.** It starts again at row 0.

**Test.** `TestAttemptRequestsALostRowBeforeTheRowsOfThePreviousAttempt` fails without the fix. The tester's script was not run again.

**Cost.** None.
