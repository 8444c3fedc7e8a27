# HQ1: while a shard had no leader, creates passed over the quota

**Found by** an independent tester of the fixes of quotas and stale nodes, a model. The fix of GS13 had caused it.

**Symptom.** Creates got 201 in bursts about every 4 s.

**Cause.** A request that had waited 2 s for a refresh was accepted, and a refresh that failed after 4 s made the next one look as if it followed an idle period.

**Fix.** The request waits until the refresh ends, and then has the new verdict or the last one. If its own timeout comes first, it gets 503. An idle period counts from the end of a refresh.

**Test.** `TestQuotaHoldsWhileAShardHasNoLeader`. The finder's script passes.
