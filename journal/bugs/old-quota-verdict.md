# GS13: a node refused creates with a verdict of any age

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** Beside a slow machine, a create got 403 15 s after the purge that had freed the quota.

**Cause.** After an idle period a request waited 100 ms for the refresh, and then used the old verdict.

**Fix.** An old verdict refuses nothing. The request waits up to 2 s for the refresh, and is then accepted. After a refresh that has failed, the last verdict holds, as the manual says.

**Cost.** That wait.

**Tests.** `TestOldQuotaVerdictRefusesNoCreateBesideASlowMeter`. The finder's script passes.
