# CI8: the simulation treated a 503 as a final rejection

**Found by** searches of thousands of seeds. Seed 331 shows it on fbda290: a write gets 503 `envelope_missing` after an ambiguous attempt, and that attempt then applies.

**Cause.** The oracle was wrong. It judged `envelope_missing` like a 404 in every respect, but the API promises that a 503 had no effect only with `not_applied`. The Go client follows that rule.

**Fix.** Without `not_applied` the answer no longer counts as a final rejection. It must still meet the conditions of a 404 as a read, so it remains a violation for an envelope that a client has seen.

**Test.** `TestOracleTreatsEnvelopeMissingAsFinalOnlyIfNotApplied` requires both, and fails without the fix.
