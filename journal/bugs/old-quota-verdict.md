# GS13: a node refused creates with a verdict of any age

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** Beside a slow machine, a create got 403 15 s after the purge that had freed the quota.

**Cause.** After an idle period a request waited 100 ms for the refresh, and then used the old verdict.

**Fix.** A request that an old verdict would refuse waits for the refresh, or gets 503. After a refresh that has failed, the last verdict holds, as the manual says.

**Tried first.** Accepting the request after 2 s, which caused [HQ1](quota-lapses-without-a-leader.md).

**Cost.** That wait.

**Tests.** `TestOldQuotaVerdictRefusesNoCreateBesideASlowMeter`. The finder's script passes.
