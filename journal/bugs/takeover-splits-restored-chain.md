# GB18: a takeover kept a prefix of a restored chain

**Found by** an independent tester of backups, a model.

**Symptom.** A site of the new cluster lost its network during a restore. Up to 3 of 40 completed envelopes ended as `create, view, ..., expire` at both sites, for good.
One without `expires_at` was back in its signer's inbox, and got a second seal.

**Cause.** A merge applies a whole chain in one command, but appends one log entry per step. A shipment can end between any two, so the peer's takeover kept a prefix,
which is an ordinary open envelope. A mirror could also serve such a prefix for a moment without any fault.

**Fix.** From cluster version 6, each restored step carries the last version of its chain. Wherever the envelope ends below that, by ingestion, a takeover, an express copy or a declaration,
it has a row among the forks. That row already meant 503, no expiry, no action, an incomplete list and an unreadable envelope for backups, and a seeding already copies it.
The step that reaches the version deletes it. A shorter source does not lower the version, and the merge of a partial copy stays partial.
If the source is lost, `fork resolve` ends the wait and reports the missing steps as lost.

**What failed.** The first version answered with the reason `restoring`. The repeated restore reads each envelope first, retried that 503 for a minute and gave up, so the script still failed with one envelope blocked.
The reason is now `envelope_partial`, which a restore takes for a missing envelope. The script then passed. An atomic shipment was rejected on paper: a chain can have 128 MiB, and the mirror's queue holds 8.

**Cost.** A partial envelope answers 503 until the restore is repeated. Each restored step has two more bytes, and the row is written and deleted once per envelope.
Below version 6 the bug remains. A chain that release 0.3 has split and then expired is not repaired: a restore reports it as different from the backup, and only a new cluster takes it whole.

**Tests.** The recovery model has the rule, with invariant 12 and the mutation `partial-chain-is-served`; it got them after the code.
`TestTakeoverInsideARestoredChainNeitherExpiresNorSignsIt` takes over at every position. `TestPartialChainIsNeitherReadNorListed`, `TestMergeOfAPartialChainStaysPartial`,
`TestResolutionOfAPartialChainReportsItsMissingSteps`, `TestRepeatedRestoreCompletesTheEnvelopesThatAFailoverHasSplit`.
