# GE2: the restore's `PUT` added audit records and signatures, and could make the log unreadable

**Found by** an independent tester of edge cases, a model.

**Symptom.** With only an operator's token, it added a purge that never happened, and changed an outcome. After a title that is not JSON, `audit list` got 503 for good. By the code, it could also add a `sign` step to an open envelope.

**Cause.** The endpoint verified the hash chain, which anyone can compute, and a seal only if there was one. The list failed a page for one record.

**Fix.** A tombstone, an audit record and any record without a seal need a signature by the target's certificate authority, over the key and the last hash. The command makes it from the operator directory. The list shows an undecodable record as `malformed`, which also repairs a log that is already unreadable.

**Tests.** `TestOperatorTokenAloneRestoresNoUnsealedRecord`, `TestMalformedRecordIsListedAsSuch`. The first fails without the fix. The finder's script passes, as does a [copy](../reproductions-on-release-0.4.md) that also reaches the change of an outcome.

**Cost.** One ECDSA signature per unsealed record. The `backup restore` of release 0.3 gets 403 for those.

**Alternatives and limits.** Accepting audit records only during a full restore was rejected on paper: it leaves that window, and the `sign` step. A well-formed record that was forged under release 0.3 cannot be told from a restored one.

**Other tenant.** A seal covers the id but not the tenant, so at first an operator's token could still copy a sealed envelope to another tenant. A sealed record now also needs the signature unless its id derives from its tenant and its create's idempotency key. Later rows of a bulk send therefore need it too, and the `backup restore` of release 0.3 gets 403 for them. `TestOperatorTokenAloneCopiesNoSealedEnvelopeToOtherTenant` fails without that rule.
