# GB12: the backup dropped a hold that the cluster kept

**Found by** an independent tester of backups, a model.

**Symptom.** A run copied releases that the other site never got. Their site lost its disks. After further complete runs, a restored cluster lacked 6 to 8 of about 50 holds.

**Cause.** The scan listed unconfirmed releases, and the repository's join could never take a release back.

**Fix.** A scan waits for the confirmation of a release. In an outage it lists only the active placements of such a policy. It starts at the position that the other site's cursor has for this log, so it lists the policy again until both sites have the change. And a placement that is active in the cluster becomes active in the repository, which covers a restore of both sites from snapshots, and repositories of release 0.3. Before that, the run reads the policy once more (`GET /v1/admin/backup/policies/KEY`), so that a stale page, or one shard's old copy of a tenant's policy, does not undo a release.

**Tests.** `TestBackupTakesReleaseOnlyOnceBothSitesHaveIt`, `TestBackupKeepsHoldWhoseReleaseTheClusterHasLost`, `TestBackupFollowsClusterExceptForLostPlacements`. The first fails without the fix. The finder's script passes.

**Cost.** During an outage, the backup lacks a confirmed release if the same envelope has a later, unconfirmed change.

**Alternatives and limits.** "The cluster wins" alone was rejected on paper: the surviving site's cursor stays valid, so no incremental run would list the policy again. The first test searched for the moment of the cut in steps of 50 ms, and once cut after the release had arrived. It now cuts when a read begins to wait.
