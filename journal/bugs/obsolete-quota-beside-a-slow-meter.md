# JH4: the previous quota applies beside a slow node

**Found by** an independent tester of histories, a model. Release 0.3 has it too.

**Symptom.** The node that meters a tenant was slowed by 250 ms. At a healthy node, creates got 403 up to 0.7 s after the quota was removed, and 201 up to 1.7 s after a new one was set.

**Cause.** A node waited for only 1 s for the status of a new quota, and then used the one that it knew to be obsolete.

**Fix.** A create or bulk send waits for the new status, and gets 503 at its timeout. A failed refresh is repeated after 100 ms. An upload may be a signer's, so it waits as before, and an obsolete status never refuses it.
After 30 s without the new status the last verdict applies again, because a shard can stay without a leader. Moving the meter away from a degraded node was rejected: a new meter forgets the unreferenced uploads.

**Test.** `TestNewQuotaAppliesAtOnceBesideASlowNode`. The tester's script passes.

**Cost.** While a shard has no leader, a node that has restarted or learned of a new quota answers that tenant's creates with 503 for up to 30 s.
