# HT1, HT2, HT3: a crash with intact disks merged Raft entries that were never committed

**Found by** an independent tester of the records and the witness, a model.

**How it showed.** Site b was killed with requests in flight, and one node started seconds after the others.

- HT1: 32 of 6,000 rows of a bulk send that the client had repeated at site a got a second envelope.
- HT2: two different steps of an envelope had the same event id.
- HT3: after a restart during a catch-up, one or two shards answered 503, also at site a, until the catch-up ended.

**Cause.** After a cold start, a replica is copied to the quarantine before a leader overwrites its last entries, because the other disks may be old. The copy was then treated as any source.
Its steps were restored "because that harms nothing", which is false: the origin's mirror may not yet show the repeated create, and the same group uses the steps' log positions again.
And the copy held the shard, whose peer ends its hold only once it has the whole log.

**Fix.** The quarantine reason marks such a copy. If the shard is the same group, and has since had no run on unproven disks and no loss, Raft's own guarantee applies: the entries were never committed.
The merge then takes only steps that the copy's stored state shows as final, and no express copies. A confirmation that proves the disks sets no hold for the copy.
[CI19](bug-empty-entry-is-quarantined.md) makes most such copies unnecessary. The first version [lost data](bug-committed-tail-is-dropped.md), and missed [other sources](bug-replaced-node-restores-duplicate.md).

**Tests.** `TestOverwrittenTailIsRestoredOnlyIfItMayHaveBeenCommitted` and `TestOverwrittenTailHoldsAShardOnlyIfItMayHaveBeenCommitted` fail without their rule.
The tester's scripts pass: HT1 once with a copy, HT2 twice, and HT3 three times, but without any copy. The recovery model has no Raft log, so it does not check these rules.

**Cost.** None. Copies that `fa3a08f` made have another reason, and are merged as before.

**What remains.** After a reboot or a disk fault nothing proves the entries uncommitted, so they are still restored and still hold the shard.

**Not used.** Dropping the unacknowledged steps of every source of a proven group. A replica that refutes its leader, or a leader that computed another state, can hold acknowledged steps without any such sign.
