# GS5: `tenant set --release` and `--retain 0` succeeded, and changed nothing

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** After 256 later holds had been released, both commands exited with 0, and the hold and the retention stayed.

**Cause.** `Join` kept the 256 releases with the highest revisions of their placements. It dropped the new release of an old placement from the very message to the shards.

**Fix.** `Join` drops nothing. Only the replicas below cluster version 6 still truncate, to stay identical with release 0.3. A release that was lost this way must be repeated; `tenant list` shows the hold.

**Tests.** `TestTenantUpdateEndsOldRestrictionsAfterManyReleases`, `TestFullPolicyRefusesOnlyPlacements`. The first fails without the fix. The finder's script passes: no hold, no retention, and the purge gets 204.

**Cost.** A policy only grows. Beyond 512 KiB, about 10,000 names, it refuses placements with 413, and still takes releases.
