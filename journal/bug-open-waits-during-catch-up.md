# N52, K34 and K35: requests that wait for a catch-up or a cut to end (open)

**Found by** an independent tester of the record channel and earlier reviews, all models. Each answers 503; none loses data.

No fix was attempted: each changes a rule of finality or of the witness, which needs both models first. Each test is marked as expected to fail, and failed with that 503.

| Id | Cause | Idea | Test |
| --- | --- | --- | --- |
| N52 | Without the witness a detached shard has no grant, and it attaches only after its backlog. | Count the peer's confirmation of the `Detach` as a grant. Recovery takes the witness's grants as evidence of acknowledged steps, and would miss this one. | `TestOpenEnvelopeIsSignedDuringCatchUpWithoutWitness` |
| K35 | A witness that starts in a cut assumes that both open detaches have a takeover. | Let the sites report their takeovers. | `TestWitnessThatStartsDuringCutGrants` |
| K35 | The witness refuses the returned site until it has mirrored the peer's `Resync`. | Number the takeovers. | `TestReturnedSiteSignsItsEnvelopeInCutDuringCatchUp` |
| K34 | Only the peer's confirmation makes a purge final, and every request for the envelope waits for that. | | `TestEnvelopeIsAnsweredAfterOutageInterruptsItsPurge` |
| K34 | Only an attached shard appends a purge. | | `TestPurgeCompletesDuringRecordCatchUp` |
