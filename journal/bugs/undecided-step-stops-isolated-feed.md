# GK3: one step in flight stops an isolated site's feed

**Found by** an independent tester of the core, a model.

**Symptom.** Site a loses site b and the witness while one action is in flight. It acknowledges 10 new envelopes, and its feed delivers none of them
until the outage ends. A read answers 503, and a long poll an empty page with `has_more`. No event is lost.

**Cause.** A cursor has one position per log, and `readFeed` stops at the first step that is not final. The private envelopes cannot depend on that step, but lie behind it.

**Open.** No fix was built. A cursor could pass the range from the confirmed position to the `Detach` and remember it, as it does for deferred purges.
A purge is the last event of its envelope, but a step is not. So both sites would have to deliver the surviving steps of the range before any later step of their envelopes,
also when a takeover has voided a part of it, and a second isolation needs a second range. That is a new cursor format, which nodes of release 0.3 must refuse.
A mistake in it would repeat or omit events, which is worse than the wait.

**Test.** `TestIsolatedSiteDeliversNewEnvelopesAfterAnUndecidedStep` is expected to fail.
