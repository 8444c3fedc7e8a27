# CI14: `site recover` crashes a node that is joining

**Found by** CI: `TestDecommissionWaitsForMergeOfQuarantine` timed out once, and then passed 28 of 28 runs.

**How it showed.** The log of the added node ended with a nil dereference.

**Cause.** A node without replicas starts its services just after its admission. A request of `site recover` arrived in between.

**Fix.** Until the node is up, it reports that it is starting. The other callbacks that use the services already had such a guard.

**Test.** `TestRecoveryWaitsForANodeWithoutServices` panics without the fix.

**Cost.** None.
