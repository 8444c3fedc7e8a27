# HQ2: without half of a site, a tenant with a quota took no hold

**Found by** an independent tester of the fixes of quotas and stale nodes, a model. The fix of GS19 had caused it.

**Symptom.** `tenant set --hold` failed for 30 s and exited with 1, while signing worked.

**Cause.** Every change of a policy with a quota waited for a majority of each site to confirm the quota's notice.

**Fix.** Only a command that sets the quota needs that confirmation.

**Cost.** Setting a quota still needs a strict majority of each site.

**Test.** `TestTenantWithAQuotaTakesAHoldWithoutHalfOfASite`. The finder's script passes.
