# QH1: the release of an inactive hold did not stop a delayed placement

**Found by** a model, by reading the fix of [PO2](late-renewal-outlasts-release.md). Another model reproduced it in virtual time.

**Symptom.** A `PUT` with `Serafin-Holds-Revision` was delayed. A `DELETE` found no active hold and got 204. The `PUT` then got 204, so the hold was active after its release and refused the purge.
The API and the Go client's `PlaceHold` promise 409 for a placement whose read precedes a release. No data was lost.

**Cause.** Such a `DELETE` only read the policy, so the revision stayed.

**Fix.** From cluster version 6 it is stored like any release. For a name that was never placed it has sequence number 0, so it ends no placement that a merge or a restore adds later.
It stores nothing if the hold was released after its own `Serafin-Holds-Revision`, so a late duplicate fails no later placement.
An independent tester, a model, noted that such a `DELETE` does not stop a delayed `PUT` with a newer revision. That is intended: in the other order it gets 409, so the hold is active either way (`TestPlacementThatHasReadAReleaseOutlastsItsDuplicateInEitherOrder`).

**Tests.** `TestLatePlacementFailsAfterTheReleaseOfAnInactiveHold` fails without the fix. `TestReleaseOfAnUnknownHoldEndsNoPlacement` and `TestReleaseOfAnInactiveHoldMayStoreNothing` guard its limits.

**Cost.** Such a `DELETE` is now a write at both sites, and its name stays until the purge. A conditional `PUT` that is concurrent with it may get 409.

**Limits.** Unknown names are stored only up to half of a policy's size limit, about 5,000 names, so that releases alone never prevent a placement.
A tenant has no such case for holds, because the release of an unknown name is an error. By reading, a delayed first `--retain` still outlasts a shorter one: the two look like concurrent commands, of which the longer must win.
