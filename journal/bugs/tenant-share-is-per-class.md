# GS4: one tenant takes 99.6% of a node's memory budget

**Found by** an independent tester of tenants and custody, a model.

**Symptom.** About 520 requests of five kinds with slow bodies, 500 bytes/s in all, filled the budget. Another tenant's bulk send of 4 MB got 429.

**Cause.** A share belongs to a tenant and a class, so one tenant takes its share of the remainder five times. A reservation follows the declared length, and a body may take any time.

**Fix.** A budget also bounds the sum over a tenant's classes: at most twice the free memory, and eight times the free count. Each class keeps 1/128 of the capacity, and the slow classes [stop earlier](slow-transfers-refuse-signers.md).
On a node of 2 GiB that leaves another tenant the 128 MiB of the largest bulk send. Writes of replicas may raise the sum to eight times the free memory, because another node has admitted them.

**Test.** `TestTenantThatFloodsEveryClassLeavesMemoryForAnother`, `TestSlowClassesLeaveTheirTenantMemoryForStepsAndReplicas`. In the tester's script the flood takes 69%, and the other tenant's 9 requests succeed.

**Cost.** A single tenant's requests get about 2/3 of the memory budget instead of 8/9 or more.
