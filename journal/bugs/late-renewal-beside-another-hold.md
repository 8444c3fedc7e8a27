# PT2: a late placement outlasted a release during which another hold was placed

**Found by** an independent tester of the fixes, a model. It is the rest of [PO2](late-renewal-outlasts-release.md).

**Symptom.** Hold x was active, and `PUT y` overlapped `DELETE x`. A `GET` showed both holds, and the `DELETE` got 204. A `PUT x` with the revision of that `GET` then got 204 instead of 409. No data was lost.
A tenant's holds and retention had the same gap, also with two concurrent releases.

**Cause.** A release had the revision of the releaser's read, plus 1. The revision of y was at least as high, so the release did not raise the policy's revision.

**Fix.** A release gets a revision above that of every change which a read can have seen before it. It still names the placements that it ends.

- An envelope's home assigns the revision when it applies the release. A duplicate, and a release that leaves the hold active, get none.
- A tenant has no home, and a read joins all shards of one site. The result of a command has all changes that any shard had before the release. If one of them was concurrent, the command stores its releases again with a higher revision.

**Tests.** `TestLateRenewalFailsAfterAReleaseThatOverlapsAnotherPlacement` and `TestLatePlacementDoesNotOutlastAReleaseWithAConcurrentChange` fail without the fix.
`TestLateRenewalKeepsHoldReleasedBesideAConcurrentPlacement`, the marked test, now sends the new request, and also checks duplicates.

**Cost.** A new request in cluster version 6. A `tenant set` that releases beside another command takes a second change of all shards.

**Rejected on paper.** A revision from the tenant's primary shard: each site has its own, so a change at the other site could still exceed it.
A second change for envelopes too: a placement between the two would pass its condition.
