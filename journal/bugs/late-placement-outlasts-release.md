# JH3: a release answered 204 although a delayed placement kept the hold

**Found by** an independent tester that checked recorded histories, a model. It is the rest of [HC1](abandoned-placement-revives-hold.md).

**Symptom.** Both requests had `Serafin-Holds-Revision`. The delayed attempt of the placement arrived within about 15 ms after the release, both got 204, and the hold stayed, in 3 of 18 trials.

**Cause.** The node compared the revision only with its first read. A placement between that read and the release's commit outlasts the release, as it must.

**Fix.** The node compares the revision with the release's result too, and answers 503 `outcome_unknown` if the hold is still active. The repeat then gets 409. The finder's script passes, with 0 of 18.

**Test.** `TestConditionalReleaseFailsIfAPlacementOutlastsIt` fails without the fix.

**Cost.** None.

## JL6: the first fix answered 409

`TestStorageSweep` failed once: a list lacked a hold that no successful release had ended. The result of a release is read when it is confirmed, so it can include a later placement.
The release had then taken effect, the hold was inactive in between, and 409 said otherwise. The sweep's history was not kept; `TestRefusedReleaseDoesNotInterruptAHold` gives the same violation with the 409, and passes with the 503.
Two earlier tests, of concurrent releases at both sites, did not show it. The test of JH3 now repeats a release that gets 503.

## JP7: a tenant's hold

An independent tester of the fix, a model, found the same in `tenant set --release`, in 15 of 24 trials. The command now checks its result too. `TestReleaseOfATenantHoldFailsIfAPlacementOutlastsIt` fails without that.

**Symptom of the rest.** The finder's script still failed in 4 of 24 trials: the placement read the hold before the release, and wrote after the release had ended. A retention period outlasted its shortening in the same way.

**Cause.** Only the node checked the placement's revision, at its read. It also chose the new revision then, so a placement that was written late could have a lower one than a release had seen.

**Fix.** A placement first goes to the tenant's primary shard alone, which checks it when it applies it, and raises its revision above the stored one. A refusal changes nothing.
Once that shard has the placement, the node completes it in all shards, and each later release finds it in its result. A shorter retention checks its result like a release.

**Tests.** `TestLatePlacementThatHasReadATenantHoldDoesNotOutlastItsRelease`, `TestReleaseOfATenantHoldEndsNoPlacementThatWasWrittenAfterItsRead` and `TestLateTenantUpdateDoesNotOutlastItsSuccessfulRelease` fail without the fix.

**Cost.** Cluster version 6. A command with `--hold` or `--retain` takes one more change of one shard, in series. If that shard fails, no other gets the placement.

**Rejected on paper.** A placement that withdraws itself once it sees the release: a release ends all earlier placements of the same process, so that could end another client's acknowledged hold.
A check in every shard: some would accept the placement and others refuse it.
