# CI8: the simulation treated a 503 as a final rejection

**Found by** searches of thousands of seeds. Seed 331 shows it on fbda290: a write gets 503 `envelope_missing` after an ambiguous attempt, and that attempt then applies.

**Cause.** The oracle was wrong. It judged `envelope_missing` like a 404 in every respect, but the API promises that a 503 had no effect only with `not_applied`. The Go client follows that rule.

**Fix.** Without `not_applied` the answer no longer counts as a final rejection. It must still meet the conditions of a 404 as a read, so it remains a violation for an envelope that a client has seen.

**Test.** `TestOracleTreatsEnvelopeMissingAsFinalOnlyIfNotApplied` requires both, and fails without the fix.

## The `single_site` receipt of a paused, deposed leader

One of about 21,000 runs with frequent pauses showed this failure again. The oracle was wrong here too. A leader of a detached shard that learns of a new run of its peer treats the peer as absent until that run reports,
and the oracle allows that. But it compared the run with the group's latest state, in which a successor had already recorded it. It now uses the state of the replica that answers, which is the same for a current leader.
That run now passes. `TestOracleComparesThePeersRunWithTheDeposedLeadersOwnState` fails without the change.
