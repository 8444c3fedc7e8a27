# HA2: about 1 in 32,768 unknown ids is reported as a lost envelope

**Found by** an independent tester that checked recorded histories, a model.

**Symptom.** With no fault, 2 of 25,000 ids of another tenant answered 503 `envelope_missing` instead of 404, at every node and at each repeat.

**Cause.** `newUnknownEnvelopeError` takes a [check value of 16 bits](../issued-ids.md), for two generations, as proof that the id was issued.

**Open.** No fix was built. The options:

| Option | Obstacle |
| --- | --- |
| 404 while the shard has had no cold start, seeding or loss report | The first restart of a site brings the 503 back. And machines that are restored with their memory have no cold start, so a lost envelope would answer 404, which is worse. |
| A longer check value | The key has a fixed length, and the other 16 bits keep a repeated create from reusing a lost id. Ids that are already issued keep 16 bits in any case. |
| Look for the id under the other tenants | It covers no mistyped id, and the answer would depend on another tenant's data. |
| Also require an id epoch that the shard has used | The ids that matter have an epoch that the shard has forgotten, and another tenant's id has a known one. |

**Test.** `TestIDOfAnotherTenantIsNeverReportedAsLost` is expected to fail.
