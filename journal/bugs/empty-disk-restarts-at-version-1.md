# ET1: at cluster version 1, two nodes on empty disks could stay unadmitted

**Found by** a developer, a model, who measured the cost of the fix of [TK2](recover-replaces-replica-at-version-1.md).

**How it showed.** One node of site b still ran `05315de`, and two disks of site a were wiped while the sites were in sync.
In 4 of 6 runs both nodes still showed `node_not_admitted` after 12 s, and site a answered 503 until the upgrade was finished.

**Cause.** The fix of [TH1](behind-disk-serves-at-version-1.md) restarts an admitted node whose verdict is `behind`. An empty disk has that verdict until its first write.
After the restart the disk was no longer new, so each node waited for the admission of the other.

**Fix.** A node that was admitted on an empty disk is not restarted.

**Test.** `TestEmptyDiskIsNotRestartedAsBehindDuringUpgrade`. On processes both nodes were admitted in every run.

**Cost.** None.
