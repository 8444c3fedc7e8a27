# K34: a purge waits for its shard's backlog (open)

**Found by** a review, a model.

**How it shows.** After an outage, a purge answers 503 until the home has sent the shard's records. It is not applied meanwhile, and the envelope stays readable.

**Cause.** A purge is final only once the peer has ingested it, and the log is in order. So only an attached shard appends one.

**Designs.** Both were built, and failed.

- Append the purge while detached. With that build the test still got only 503, because the purge waits for the backlog. Reads of the envelope would wait with it, so it was dropped.
- Append it under a grant, and send it ahead of the log as an express copy, for which the peer answers 410. In the simulation the purge then succeeded during the catch-up.
  But the peer served the purged envelope again in 10 of 10 seeds after an unnoticed restore of its disks, and in 10 of 10 after the home was declared destroyed.

The second design can be completed, but changes most of recovery. The copy lies outside the positions and hashes that a cold start compares, so it needs a sequence of its own in both directions of the comparison.
It also needs a purge event at a re-seeding and at a merge, and the peer's lists and feed must respect it. The recovery model has neither purges nor express copies, and must get them first.
Without all that, the change would replace a 503 by a wrong answer.

**Test.** `TestPurgeCompletesDuringRecordCatchUp`, which is expected to fail.
