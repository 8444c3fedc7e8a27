# GL9: one damaged disk made a released hold active again

**Found by** an independent tester of earlier leads, a model.

**Symptom.** A node was down while a hold and 256 others were released. It returned without its commit log, and after the merge the first hold was listed again.

**Cause.** The policy had forgotten the release, as in GS5, so the old copy's placement looked new.

**Fix.** From cluster version 6 no release is forgotten.

**Tests.** `TestOnlyClusterVersion5ForgetsReleases`. It fails without the fix. The finder's script passes: no hold is listed, and the purge gets 204.

**Cost.** That of GS5.

**Alternatives and limits.** A release that release 0.3 has already dropped cannot be recovered, so a disk from before it still brings that hold back. Ignoring the unknown placements below the oldest kept release was rejected on paper: it would drop a hold that only the old disk has.
