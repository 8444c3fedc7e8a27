# HC1: an abandoned attempt placed a released hold again

**Found by** an independent tester of clients, a model.

**Symptom.** `hold place` left its first attempt at a paused node, and succeeded at another. After the release and the resume, 3 and 6 of 12 holds were back.

**Cause.** The client repeated a `PUT` that had neither a key nor a condition. Each attempt is a new placement, so the fix of GH4 did not cover it.

**Fix.** The `PUT` takes `Serafin-Holds-Revision`, and the Go client always sends it. If the name was placed since, and then released, the request gets 409. The first version also skipped the renewal of an active hold, which caused [HL1](release-ends-unrenewed-placement.md). `tenant set` refuses such a repeat by its `revision`. A node also refuses a placement or a release whose client has disconnected, which helps the programs that send no header.

**Tests.** `TestLateDuplicateOfPlacementKeepsHoldReleased`, `TestLateAttemptOfPlacementChangesNothing`, `TestChangeOfHoldWhoseClientLeftDuringAPauseIsRefused`. The first fails without the fix. The finder's script passes.

**Cost.** `PlaceHold` sends one more `GET`, so for a purged envelope it reports the purge before an invalid name. `TestHoldPreventsPurgeUntilItsRelease` now tries that name on an open envelope.

**Alternatives and limits.** A placement id from the client was rejected on paper: each run of the CLI would add a writer to the policy for good. A request without the header, behind a proxy that keeps its connection open, can still take effect late.
