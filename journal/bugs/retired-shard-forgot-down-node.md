# GO14: a re-created shard did not wait for its replica that was down

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** One voter was restored from a snapshot and another was down. The shard retired and was seeded with no command, and a complete list lacked 8 of 20 envelopes.

**Cause.** A spare node took the place of the one that was down, before the seeder counted the voters that were down.

**Fix.** A group that retires leaves its [former voters](../former-voters.md) in the site map.

**Tests.** `TestShardWaitsForAReplacedVoterUntilItReturns/re-created_group`. The script passes: the list is incomplete, and the 8 envelopes get 503.

**Cost.** See [the costs of the rule](../former-voters.md#cost-and-limits).
