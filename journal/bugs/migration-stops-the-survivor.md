# GE8: a migration while the other site was down stopped the survivor

**Found by** an independent tester of edge cases, a model.

**Symptom.** Site a had taken over, and was migrated from release 0.1. It answered 503 also after `witness confirm-disk`, until `site recover` reported a loss that had not happened.

**Cause, fix and cost.** Those of [GE19](migration-waits-for-the-witness.md): the migrated disks counted as possibly restored, and the other site could not vouch for them. The finder's script passes.

**Test.** `TestMigrationOfTheOnlyRunningSiteServesWithoutALossReport`.
