# HS3: the feed ended before `two_site` steps

**Found by** an independent tester of the core, a model.

**How it showed.** With the file channel held, `serafin feed` exited with 0 without 24 of 30 acknowledged signatures, 17 s after their receipts. After a cut without the witness
and a change of leader, it lacked 5 of 30.

**Cause.** The [fix of N17](feed-ends-early.md) took every tentative step outside an outage for a wait of one round trip, but the gate has no timeout.
A new leader also knew only the committed confirmations, which trail the receipts.

**Fix.** A page also counts as blocked if the first row that it omits is 1 s old, and steps from before the leadership may be acknowledged. A plain read repeats a blocked shard
for 1 s before it answers 503, because a purge in flight hides its envelope's old events for a round trip.

**Test.** `TestFeedDoesNotEndBeforeTwoSiteSteps` fails on 503ba58, and passed ten times with the fix. In both cases of the tester's script, `feed` now keeps retrying.

**Cost.** Plain reads of the feed get 503 while a shard's gate holds back acknowledged steps of the tenant.

**Left as it is.** Steps that a takeover skipped stay hidden, with `has_more` false, until the other site confirms the takeover. They belong to its backlog, which the feed delivers later by design.
