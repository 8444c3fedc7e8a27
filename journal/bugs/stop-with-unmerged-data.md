# DM1: `safe-to-stop` ignores unmerged quarantines and stray files

**Found by** an independent tester of the operator's procedures, a model, as a lead from the code.

**How it showed.** The quarantine of a1 held the only copy of acknowledged steps, and `safe-to-stop a1` gave no reason for it.

**Cause.** The check counted only roles in the site map. A decommission already asked the node for such data.

**Fix.** A node's report has `has_unmerged_data`, which is a reason to refuse. So is a missing report of the node while it is up. Earlier releases ignore the field and never set it.

**Tests.** `TestStopIsSafeOnlyWithTwoOtherCurrentCopies` and `TestRemovalOfADeadMergingNodeReportsLoss`.

**Cost.** No approval while the merge waits for the other site.
