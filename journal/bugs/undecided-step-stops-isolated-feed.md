# GK3: one step in flight stops an isolated site's feed

**Found by** an independent tester of the core, a model.

**Symptom.** Site a loses site b and the witness while one action is in flight. It acknowledges 10 new envelopes, and its feed delivers none of them
until the outage ends. A read answers 503, and a long poll an empty page with `has_more`. No event is lost.

**Cause.** A cursor has one position per log, and `readFeed` stops at the first step that is not final. The private envelopes cannot depend on that step, but lie behind it.

**Fix.** Kept creates and the steps of private envelopes follow from no undecided step. When the merge stops at a detached site, the page takes those, and the cursor remembers the entries
up to the `Detach` as its *deferred range*. Both sites put the rows of that range before the later ones of its log, so the merge by logical time orders them as before, and a voided step has no row.
One range suffices, because a second `Detach` follows a `Resync`, by which the first range is decided.

**Cost.** A new cursor format, from cluster version 6. Kept creates still wait if the merge has stopped at an old event of an envelope whose purge is undecided.

**Tests.** `TestIsolatedSiteDeliversNewEnvelopesAfterAnUndecidedStep` and `TestCursorDeliversEachStepOnceAfterItPassedUndecidedOnes`. The simulation must reach a deferred event. The tester's script passes.
