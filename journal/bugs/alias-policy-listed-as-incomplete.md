# PE5: a policy on a tenant's id was listed as not in force

**Found by** an independent tester of the upgrade, a model.

**Symptom.** `tenant list` showed `policy_incomplete` for a tenant whose [hexadecimal id had a hold](hold-on-tenant-id-protects-nothing.md), although that hold refused its purges.

**Cause.** Only one shard had the tenant's name, which counted as a part of the policy. And the page of a shard omits a tenant that has nothing there but the policy of its alias.

**Fix.** The name does not count. The list reads a tenant that looks incomplete from all shards.

**Test.** `TestPolicyOnATenantIDIsListedAsInForce` fails without the fix.

**Cost.** One more query of all shards for each such tenant.
