# GK9: plain `site recover` rebuilt a shard from a voter that had missed the isolation

**Found by** an independent tester of records, a model.

**Symptom.** With the two voters down that had sealed 20 envelopes, the command exited with 0. The list was empty and complete, and cleanup erased the documents.

**Cause.** The only running voter had seen no `Detach`, so the other site counted as having every step.

**Fix.** The rebuilt shard waits for its [former voters](../former-voters.md). The finder's fix depended on a takeover by the other site, and lost all 20 envelopes without one.

**Tests.** `TestOnlyAConfirmedLossGivesUpTheVotersOfAnEnvelope/two_stopped_machines`. Both scripts, with and without a takeover, pass: the command asks for `--confirm-data-loss`.

**Cost.** See [the costs of the rule](../former-voters.md#cost-and-limits).
