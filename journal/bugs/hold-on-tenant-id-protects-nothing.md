# GS11: a hold on the id that `tenant list` shows protected nothing

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** After an upgrade from release 0.2, `tenant list` showed a hash as the tenant. `tenant set HASH --hold` exited with 0, and the tenant's purge got 204.

**Cause.** Every argument was hashed as a name, so the hash selected a new, empty tenant. `token revoke --tenant HASH` had the same mistake.

**Fix.** `tenant set` and `GET ?tenant=` take the id of an existing tenant. For the policies that are already stored under such a name, each shard counts the active restrictions of this alias as the tenant's own, from cluster version 6. Its quota applies if the tenant has never had one. The next `tenant set` moves the restrictions, the list hides the alias, and a restore of the tenant brings it. A revocation matches the name or the id, so earlier ones now take effect too.

**Tests.** `TestTenantIDSelectsItsTenant`, `TestRevocationOfTenantIDRevokesItsTokens`. The first fails without the fix. The finder's script passes: the command exits with 0, and the purge gets 409.

**Cost.** One more row is read per purge, and one more query of all shards per `tenant set`.

**Alternatives and limits.** A background repair was rejected on paper: it leaves a window after each upgrade and restore.
