# CI21: at cluster version 1 a create got 422 although the other site applied it

**Found by** a run of `test/recovery` with [random delays between its steps](../repeated-test-runs.md#random-delays): `TestRollingUpgradeUnderLoadWithFailover/old_witness`.

**How it showed.** Two different creates with one key got `idempotency_key_reused`, one at each site, before the version had risen.

**Cause.** Site a forwarded one create for site b to append, and appended the other itself, which version 1 cannot prevent (K16). When the mirror woke the forwarded one,
it found the local envelope first. That rejection counted as permanent, so it was given although the forwarded attempt was open. This order is inferred from the history, and reproduced in the test.

**Fix.** At version 1 the rejection of a create is not permanent, so an attempt that may have applied gets 503 `outcome_unknown`. Bulk rows already had that rule.

**Test.** `TestCreateThatThePeerAppliesAtTheInitialVersionIsNotRejected` fails without the fix.

**Cost.** None.
