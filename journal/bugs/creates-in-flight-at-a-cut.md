# Creates in flight at a cut were refused (K29)

**Found by** an earlier tester, a model.

**How it showed.** Without the witness, such a create and its repeats answered 503 until the cut healed.

**Cause.** It was neither confirmed nor private, so no rule made it final.

**Fix.** A `Detach` [keeps](../simultaneous-creates.md) such creates. Since [that can duplicate them](bulk-failover-duplicates.md), it now does so only while a request waits for one.

**Tests.** `TestCreatesInFlightAtCutNeedNoWitness`, `TestIsolatedSiteThatClientsReachMakesNoDuplicates`. They were not run on `05315de` for this entry.

**Rerun.** There is no script; both tests pass.

**Cost.** Without the witness, a create whose request had ended before the `Detach`, as after a restart, waits for the other site. So does the signing of a kept create.
