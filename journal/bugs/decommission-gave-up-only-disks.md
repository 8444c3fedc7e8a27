# GO11: a decommission gave up the only disks of acknowledged envelopes

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Two voters accepted envelopes in isolation while the third was down, and then failed with intact disks. A plain `node decommission` rebuilt the shard and removed both. A complete list lacked 8 of 20 envelopes, with no finding.

**Cause.** The rebuild took the absence of an open grant as proof, and the new group had spare nodes in place of the two, so no voter was missing.

**Fix.** The new group inherits the [former voters](../former-voters.md). It serves, but waits for them, and they are not removed. The finder's condition that no node of the site has run alone was not used, because shards detach one by one.

**Tests.** `TestDecommissionKeepsTheOnlyDisksOfAnEnvelope`. The script passes: both commands keep waiting, the list is incomplete, and the status has `shard_in_doubt`.

**Cost.** See [the costs of the rule](../former-voters.md#cost-and-limits).
