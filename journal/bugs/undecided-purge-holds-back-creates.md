# PF9: a purge in flight at a cut holds back acknowledged creates in the feed

**Found by** a model, in random runs in virtual time, after a tester had seen 1 of 605 creates missing from a feed until a one-way cut ended. That run was not traced.

**Symptom.** Without the witness, a reader that has not passed the purged envelope's events gets no later create of that shard until the cut ends. No event is lost or repeated. It showed in 1 of 16 runs with purges, and in none of 32 without.

**Cause.** An event has the tenant's ids only if the purge does not take effect, which neither site can decide alone (K34). The cursor's [deferred range](undecided-step-stops-isolated-feed.md) either has all creates of its positions or none.

**Not fixed.** Delivering the event without its ids is wrong if the purge is voided. Passing it needs a set of deferred envelopes in the cursor, whose length is limited. A decision on the purge, as K34 needs, would end the wait too.

**Test.** `TestSiteDeliversAcknowledgedCreatesBehindAnEnvelopeWithAnUndecidedPurge` is expected to fail.
