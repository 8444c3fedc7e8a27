# GL8: an old release ended a newer hold

**Found by** an independent tester of earlier leads, a model.

**Symptom.** A hold was placed and released while the clocks were one hour ahead. Both sites were restored from earlier snapshots, and the hold was placed again with 204. After the merge of a newer disk it was gone, and the purge got 204.

**Cause.** A placement had no identity but its revision, which is a time. A release ended every placement of its name with a lower one, also those of another history.

**Fix.** A placement is a random id of the receiving node's process and a sequence number, and a release names those that it has read. The rule is in [holds](../holds.md#placements-from-cluster-version-6). Between two placements of release 0.3, a merged release now ends a live one only if their revisions are equal. A condition (`Serafin-Holds-Revision`) above the policy's revision is from a lost history, and gets 409.

**Tests.** `TestMergedReleaseEndsOnlyThePlacementThatItHasRead`, `TestJoinKeepsEveryPlacementThatNoReleaseHasRead`, `TestRevisionOfLostHistoryReleasesNothing`. The first fails without the fix. The finder's script passed in both runs that reached its verdict: the hold stayed, and the purge got 409. Five other runs ended earlier, because one group stayed under-replicated for 60 s after the newer disk had returned. On release 0.3, one of four runs ended so, and three lost the hold.

**Cost.** A new field, and cluster version 6. If release 0.3 renewed and released a hold, and only a merged disk knows that, the hold stays until it is released again.

**Alternatives and limits.** A condition that was read in a lost history with a clock ahead passes again once that history is merged. The release then still ends only what its node has read.
