# PF10: the first of two live witnesses excluded a grant of the second

**Found by** the developer of [JR6](two-live-witnesses.md), a model, by reading. Another model reproduced it in a unit test; it was not shown on processes.

**Symptom.** The first witness answered the read-only query as confirmed, with its obsolete numbers. A declaration then reported no possible loss, and a cold start counted the site's grants as closed.

**Cause.** Only reports and requests for a grant carried the number of the latest query that the shard had answered.

**Fix.** The reply has the witness's query number. If the shard has answered a later query, the cold start, the declaration and the check of a site's coverage treat the reply like that of an empty witness.

**What remains.** Disks from before the second witness's start, on which that has left no trace, still trust the first. So did an empty group, which is [QR1](seeded-group-trusts-replaced-witness.md).

**Cost.** One field in the reply. A site that reaches only the first witness may need the confirmation that an empty witness needs.

**Tests.** `TestWitnessWithAnEarlierQueryExcludesNoGrant`, `TestWitnessWithAnEarlierQueryProvesNoCoverage`.
