# K34: a purge waits for its shard's backlog (open)

**Found by** a review, a model.

**How it shows.** After an outage, a purge answers 503 until the home has sent the shard's records. It is not applied meanwhile, and the envelope stays readable.

**Cause.** A purge is final only once the peer has ingested it, and the log is in order. So only an attached shard appends one.

**Designs.** The first was built and failed. The second was examined on paper only, so a fix is still possible.

- Append the purge while detached. With that build the test still got only 503, because the purge waits for the backlog. Reads of the envelope would wait with it, so it was dropped.
- Send it ahead of the log, like an express copy. The peer never shows such a copy, but it must show this one, outside the positions and hashes that a cold start compares.
  A peer on old disks would pass that comparison and serve the purged envelope again. It needs a position of its own in both directions of the comparison, a purge event
  at a re-seeding and at a merge, and feed rows for steps that arrive after the tombstone. The recovery model has neither purges nor express copies, and must get them first.

**Test.** `TestPurgeCompletesDuringRecordCatchUp`, which is expected to fail.
