# HL1: a release ended a placement that it had not read

**Found by** an independent tester of the fixes of holds, a model. The fix of [HC1](abandoned-placement-revives-hold.md) caused it, so no release has it.

**Symptom.** Two clients used one hold name. The second one's `PUT` got 204 between the first one's `GET` and `DELETE`. The `DELETE` and the purge got 204, for 3 of 3 envelopes.

**Cause.** A `PUT` whose name had been placed since its revision was taken for a repeat, and acknowledged without a placement or a new revision.

**Fix.** Such a `PUT` places the hold again, as `tenant set` already did. It gets 409 only if the hold was placed and released since. The finder's script now gets 409 for the release and the purge, and that of HC1 still passes.

**Tests.** `TestConditionalPlacementOutlastsReleaseThatHasNotReadIt` fails without the fix. `TestLateAttemptOfPlacementChangesNothing` had asserted the bug, and now covers only a released hold.

**Cost.** An abandoned attempt that arrives during a release makes that release fail with 409, or outlasts it if the node has already checked the revision. The envelope is kept in both cases.

**Rejected on paper.** A 409 with a new read by the client: a client that abandons slow attempts would conflict with itself in every round.
