# TC3: a long poll got 503 after a stall of its node

**Found by** an independent tester of the fixes to creates and the link, a model. The bug came with a fix of [K37](late-verdict.md), and was in no release.

**How it showed.** After a pause of 3.2 s, 26 of 30 long polls that had arrived meanwhile answered 503 `timeout`.

**Cause.** The wait in the socket left 1 s of the timeout, and the poll reported progress only once per second.

**Fix.** The timeout is suspended while a poll waits for events.

**Test.** `TestLongPollOutlastsTheRestOfItsRequestTimeout` fails without the fix. The tester's script now passes.

**Cost.** None.
