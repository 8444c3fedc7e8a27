# N19: a deposed leader served the ids of purged envelopes

**Found by** an independent tester of the API, a model.

**How it showed.** A node that resumed after a pause returned `party_id` and `external_id` after the purge's 204, and an old `now`.

**Cause.** Feed reads skipped the confirmation of leadership.

**Fix.** They confirm it. A long poll that joins a shared read also reads again if the events were read before it arrived.
Three reads still skip it: the status, which takes the most advanced of a shard's leaders; the diagnosis of one replica; and the list of released files, by which alone nothing is deleted.

**Tests.** `TestDeposedLeaderServesNoFeedPage` fails without the fix. `TestLongPollTakesNoEventsThatWereReadBeforeItArrived` covers shared reads. The tester's script passes, with 0 of 8 stale pages.

**Cost.** One round trip inside the site if the leader has no lease.
