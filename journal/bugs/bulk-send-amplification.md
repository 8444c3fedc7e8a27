# K33: one tenant's bulk sends and overload fail other tenants

**Found by** earlier runs under overload.

**Cause.** Every row stores the shared members, and their product had no limit. Requests past the capacity of the link or the disks queued until their timeout.

**Fix.** 423ab7f limits the product, and admits requests by their cost. `admission.md` has the measurements and the costs.

**Tests.** `TestBulkSendLimitsTheExpandedSharedMembers`, `TestGreedyTenantOnAFullLink` and `TestOverloadKeepsThroughputAndLatency`.

**Checked again** in one run. Six sends of 100 rows with a title of 900 KB got 413. Six of 70 rows, just inside the limit, got 200, and all 668 creates of another tenant succeeded meanwhile. The overload of the link and the disks was not run again.
