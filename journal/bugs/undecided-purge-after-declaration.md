# PH2: an undecided purge answers 503 after `declare-destroyed`

**Found by** a review, a model.

**Symptom.** An envelope whose [purge was in flight](purge-in-flight-at-outage.md) when the other site was destroyed answered 503 until that site was rebuilt.

**Cause.** Every answer waited for the peer's confirmation of the purge, although the declaration has decided it: the group that could void it or serve the envelope is obsolete, and the next one is seeded with the purge.

**Fix.** After the declaration, every request but the purge itself gets 410. The purge's 204 promises a second site, so it still waits, as do its event and the erasure. A merge counts such a purge as acknowledged.
No replicated write changes.

**Test.** `TestUndecidedPurgeAnswers410AfterDeclaration` fails without the first rule. It also restarts the survivor, and rebuilds it from one disk. That merge restores the purge without the second rule too, because it reports a loss, so no test shows that rule.

**Cost.** None.
