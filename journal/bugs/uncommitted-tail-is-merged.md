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

**Fix of HT3.** [CI19](empty-entry-is-quarantined.md) made most such copies unnecessary. From cluster version 6, the group also replicates the position of the last merged entry that the peer needs, and the peer ends its hold there.
The position of the last merged entry of any kind would not do, because a restored tail lies at the end of the backlog. But under an open `Detach`, restored steps and uploads equal any other backlog, for which the peer asks the home.
So only forks, purges, policies, records of voided creates and unknown envelopes of the peer's origin count, and everything that an attached group merges. The recovery model has the rule.
`TestHoldForAMergeEndsBeforeTheBacklogUnlessItHasForked` covers it; the tester's script no longer gets a copy, so it shows nothing.

The hold still lasts for the backlog in front of such an entry. A copy that has the peer's steps, which its own mirror has yet to reach again, also waits for them.

**Cost.** None.

**What failed.** The first fix neither restored nor held for such a copy if the shard's disks were proven, since Raft then guarantees that the entries were never committed.
It [lost data twice](committed-tail-is-dropped.md), and was removed.
