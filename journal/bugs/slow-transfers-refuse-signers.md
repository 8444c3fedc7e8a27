# JN5: slow transfers make their own tenant's signers get 429

**Found by** an independent tester of budgets, a model. The fix of [GS4](tenant-share-is-per-class.md) caused it.

**Symptom.** Beside about 600 slow uploads and downloads of large files, 40 of 60 uploads of 400 KB got 429, with 358 MB of the budget free.

**Cause.** All classes had one limit for the tenant's sum. Two slow classes reached it, and left each other class 1/128 of the budget. The fix's test reserved only 2 MiB.

**Fix.** The limit follows the order of the classes: 1.25 times the free memory for large transfers and bulk work, 1.5 for small downloads, and 2 for steps, creates and small uploads. Writes of replicas do not count toward it.

**Test.** `TestSlowTransfersLeaveRoomForManySigners`. The tester's scripts for JN5 and GS4 pass.

**Cost.** A tenant's large transfers and bulk work together get 56% of the budget.
