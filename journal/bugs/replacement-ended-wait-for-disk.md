# GO10: replacing a node ended the wait for its disk

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A shard waited for a node that alone had 20 envelopes. After `node add` the finding ended, lists were complete, documents answered 404, and the node was removed.

**Cause.** The wait counted the missing voters of the present Raft configuration, and the replacement counted as the node's return. Unknown files did not wait at all.

**Fix.** The site map records the [former voters](../former-voters.md) before any of them is replaced. Unknown files answer 503 meanwhile. The wait ends when the node's replica becomes a source: a wait until its merge, as proposed, would deadlock, because merges wait for the trust.

**Tests.** `TestShardWaitsForAReplacedVoterUntilItReturns`, and the mutation `replaced-voter-is-forgotten` of the recovery model. The script passes: the replicas move, all 20 reads and downloads get 503, and the node stays.

**Cost.** See [the costs of the rule](../former-voters.md#cost-and-limits).
