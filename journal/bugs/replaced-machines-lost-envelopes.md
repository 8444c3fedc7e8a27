# GK6: two replaced machines gave up sealed envelopes unreported

**Found by** an independent tester of records, a model.

**Symptom.** Two machines that had sealed 20 envelopes in isolation were replaced. The third, which had been down, returned. Both sites were `in_sync` within 3 s, without the envelopes and without a finding.

**Cause.** Missing anchor files mattered only if no node had a site map, and only until the node's next start. The same mistake let a site whose machines were all restored from snapshots be rebuilt silently.

**Fix.** The anchor durably records, for each shard, that the node's past is unknown. A quorum of such [former voters](../former-voters.md) needs `--confirm-data-loss`, and the sites are not `in_sync` until then.

**Tests.** `TestOnlyAConfirmedLossGivesUpTheVotersOfAnEnvelope` (`two replaced machines`, `restored site`), and the mutation `lost-disk-is-forgotten`. `TestAnchorsWithoutADetachmentLetAShardReplaceTwoDisks` shows that evidence still ends the wait. The script passes: site a waits for an operator, and the status names both nodes.

**Cost.** See [the costs of the rule](../former-voters.md#cost-and-limits).
