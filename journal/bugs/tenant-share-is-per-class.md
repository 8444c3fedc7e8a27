# GS4: one tenant takes 99.6% of a node's memory budget

**Found by** an independent tester of tenants and custody, a model.

**Symptom.** About 520 requests of five kinds with slow bodies, 500 bytes/s in all, filled the budget. Another tenant's bulk send of 4 MB got 429.

**Cause.** A share belongs to a tenant and a class, so one tenant takes its share of the remainder five times. A reservation follows the declared length, and a body may take any time.

**Open.** No fix has been tried. Planned rule: Also bound the sum over a tenant's classes, in the budgets of memory and of requests.

**Test**, expected to fail. `TestTenantThatFloodsEveryClassLeavesMemoryForAnother`.
