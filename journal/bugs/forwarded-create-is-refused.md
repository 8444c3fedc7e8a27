# JV1: both sites refused the creates that site b had forwarded at a cut

**Found by** an independent tester of the fix of [JM4](forwarded-create-is-kept.md), a model.

**Symptom.** Creates with `Serafin-Tried-Other-Site` were in flight at site b when the link was cut. Both sites refused 8 of 32 while the witness was down, and 4 of 32 while site a caught up. Release 0.3 accepts them at site a.

**Cause.** That fix abandoned forwarded creates at every `Detach`. They then need a grant, which site a did not get, and site b could not take over.

**Fix.** Site a keeps forwarded creates again, unless the witness shows a takeover. Only site b abandons them, to which release 0.3 forwarded none.

**Cost.** JM4 is open again for an isolated site a, as in release 0.3. The receiver of a forwarded create sees the same in its own isolation, where the sender takes over and creates the key, as in a cut without the witness, where the sender refuses it.
So a decision at the `Detach` gives either the duplicate or the refusal.

**Not tried.** The receiver could abandon the create, and keep it once a client repeats it there. That needs a replicated decision per create, where a `Detach` now has one position for all.

**Test.** `TestRowForwardedToSiteAIsAcceptedInACutWithoutTheWitness`.
