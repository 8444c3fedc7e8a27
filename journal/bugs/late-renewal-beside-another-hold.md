# PT2: a late placement outlasts a release during which another hold was placed

**Found by** an independent tester of the fixes, a model. It is the rest of [PO2](late-renewal-outlasts-release.md), and open.

**Symptom.** Hold x is active, and `PUT y` overlaps `DELETE x`. A `GET` shows both holds, and the `DELETE` gets 204. A `PUT x` with the revision of that `GET` then gets 204 instead of 409. The envelope is kept, and no data is lost.

**Cause.** A release has the revision of the releaser's read, plus 1. The revision of y is from the clock and exceeds it, so the release does not raise the policy's revision.
By reading, two concurrent releases and a tenant's holds have the same gap.

**Test.** `TestLateRenewalKeepsHoldReleasedBesideAConcurrentPlacement` is an expected failure.

**Proposed fix, not tried.** The home assigns the revision when it applies a release, as `AdmitPlacement` does. A release is a plain join of policies, which must be idempotent and independent of order,
so it needs a request of its own in cluster version 6, for envelopes and for tenants.

**Workaround.** List the holds after a release, and repeat the release.
