# PO2: a late placement of an active hold outlasted its release

**Found by** an independent tester of the fixes, a model. It is the rest of [JP7](late-placement-outlasts-release.md), and older than that fix.

**Symptom.** A repeat of `tenant set --hold` read the revision, `--release` succeeded, and the repeat's delayed write made the hold active again.

**Cause.** A placement was refused only if the hold had been placed after its read. A release raised no revision.

**Fix.** The release of a tenant's or an envelope's hold, and the shortening of a retention, raise the revision by 1. A revision from the clock could exceed that of a placement in flight, which a release based on it would then end unseen.

**Further cases** were [PT2](late-renewal-beside-another-hold.md) and [QH1](release-of-absent-hold-stores-nothing.md).

**Tests.** `TestLatePlacementOfAnActiveRestrictionDoesNotOutlastItsRelease` and `TestLateRenewalKeepsHoldReleased` fail without the fix.

**Cost.** Cluster version 6. A placement that is concurrent with a release may get 409.
