# K38: a graceful stop leaves forwarded writes ambiguous

**Found by** the work on [ambiguous attempts](../ambiguous-attempts.md).

**How it showed.** With a round trip of 200 ms, 7 to 14 of 32 signatures out of turn got 503 `outcome_unknown` instead of 409 when another node stopped, in 3 of 5 runs.

**Cause.** A former leader keeps a forwarded write until the home has answered. The node closed its connections right after the handover.

**Fix.** It then waits until its replicas have answered every write, for at most 1 s. The same case had no such answer in 5 runs.

**Test.** `TestGracefulStopLeavesNoForwardedWriteAmbiguous` fails without the fix, and passed ten times with it. Its first draft could not fail: both signers had
the same order, so the rejection was permanent. A run with a kill in place of the stop showed that.

**Cost.** A stop takes up to 1 s longer. A write that is open for longer is still ambiguous, which is safe.

The other parts of K38 have [their own entry](snapshots-block-writes.md).
