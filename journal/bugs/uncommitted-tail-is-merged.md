# HT1, HT2, HT3: a crash with intact disks merged Raft entries that were never committed

**Found by** an independent tester of the records and the witness, a model.

**How it showed.** Site b was killed with requests in flight, and one node started seconds after the others.

- HT1: 32 of 6,000 rows of a bulk send that the client had repeated at site a got a second envelope.
- HT2: two different steps of an envelope had the same event id.
- HT3: after a restart during a catch-up, one or two shards answered 503, also at site a, until the catch-up ended.

**Cause.** After a cold start, a replica is copied to the quarantine before a leader overwrites its last entries, because the other disks may be old. The copy was then treated as any source.
Its steps were restored "because that harms nothing", which is false: the origin's mirror may not yet show the repeated create, and the same group uses the steps' log positions again.
And the copy held the shard, whose peer ends its hold only once it has the whole log.

**Fix of HT1 and HT2.** The steps are still restored, but [harmlessly](replaced-node-restores-duplicate.md): the home checks the key of an unacknowledged create, and an unacknowledged action gets a new event id.
That entry has the tests. The tester's scripts pass, twice each. [HU3](event-id-of-reused-position.md) was the rest of HT2.

**HT3 is open.** [CI19](empty-entry-is-quarantined.md) makes most such copies unnecessary: the tester's script, which had needed one to three restarts, got no copy in 30.
If there is a copy, the hold lasts as before. `TestHoldForAMergeThatAppendedNothingEndsBeforeTheBacklog` is expected to fail.
Not tried: a replicated position of the last merged entry, at which the peer could end its hold, and counting the live shard's express copies in the comparison.

**Cost.** None.

**What failed.** The first fix neither restored nor held for such a copy if the shard's disks were proven, since Raft then guarantees that the entries were never committed.
It [lost data twice](committed-tail-is-dropped.md), and was removed.
