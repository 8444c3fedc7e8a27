# GS19: a resumed node ignored a new quota for up to 20 s

**Found by** an independent tester of custody, a model.

**Symptom.** A node that was paused during `tenant set --quota-bytes` then accepted 72 creates over the quota, the last after 16.8 s.

**Cause.** The notice of a quota went once to the nodes that were up, and failures were ignored.

**Fix.** The command fails unless a majority of each site has the notice. Each node keeps the noticed revisions with a digest, which the [freshness round](../freshness-rounds.md) compares, and a restarted node fetches them.
The first creates after a notice wait up to 1 s for the new verdict, instead of 100 ms.

**Rejected on paper.** A counter of notices per node, whose change would drop all cached verdicts. The node that meters the tenant has a cache too, and renews it only for a named revision.

**Cost.** That of the round, and one entry in memory per tenant with a quota. If the usage cannot be measured within that second, the node keeps its last verdict, as it does while a shard has no leader.

**Tests.** `TestNodesThatMissedACommandDoNotContradictIt/quota` gets 201 without the round. In the tester's script the node now accepts no create.
