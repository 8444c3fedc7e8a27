# CI19: a plain restart of a site quarantined intact replicas

**Found by** a run of `test/recovery` with [random delays between its steps](../repeated-test-runs.md#random-delays), on a busy machine.

**How it showed.** `TestUnacknowledgedStepOfARestartedSiteForksNothing` forked five envelopes. All were in shards of which b2 had logged "the leader may lack entry".

**Cause.** At a cold start each replica draws its own restart epoch, so the first leader can be deposed before its empty first entry commits. The comparison with the next leader
took that entry for a possibly committed one, and copied the replica to the quarantine. By the rules, a pending source holds the shard fully, and it then [applies no missed takeover](needless-fork.md).
With random pauses of the nodes, 25 restarts of a site of 48 shards made 15 such copies; without pauses, 14 restarts made none.

**Fix.** The comparison leaves out the uncommitted empty entries at the end of the log.

**Test.** `TestEmptyEntryOfADeposedLeaderIsNotQuarantined` fails without the fix.

**Cost.** None.

**What remains.** In 3 of the 15 copies the last entry was a command, and up to 2 more had one before it. A command may have been committed on disks that have forgotten it, so that copy is still made.
That copy is intended, and its merge changes nothing. Its two consequences are counted as bugs of their own: the hold of [HT3](uncommitted-tail-is-merged.md) and,
with the other site's disks lost too, the needless fork of [U4](needless-fork.md).
