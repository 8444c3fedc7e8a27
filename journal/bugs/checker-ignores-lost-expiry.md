# CI24: `serafin check` reported a backward read after an expiry was lost with its site

**Found by** a run of `serafin check --seed 728753521` on `bdaa5ca`. Seed 728753548 showed the same sequence.

**How it showed.** `no_going_backwards` flagged a read of version 1 at site a that followed a `version_conflict` at site b.

**Cause.** The link was cut at 6.4 s, and the envelope was due at 7.6 s. Site b expired it alone, reported the conflict at 8.8 s, was wiped at 8.9 s and then declared destroyed.
Site a answered the read only after the declaration, and appended its own `expire` step. That is the documented loss of a step that only a destroyed site held.
The checker knew such steps only by their receipts and requests, and an expiry has neither.

**Fix.** A loss also revokes the lost site's version conflicts on overdue envelopes since its last report of `in_sync`. Both saved histories now have no violation.

**Tests.** A case of `TestLegalHistoriesHaveNoViolation` fails without the fix. Two cases of `TestEachCheckFindsItsPlantedBugs` require a violation if the site survives, or if the conflict precedes `expires_at`.

**Cost.** The checker no longer judges those conflicts, also if the expiry has survived. An independent reviewer, a model, confirmed that this history is legal,
and showed that a stale read which follows only such a conflict before the loss now goes unreported.
