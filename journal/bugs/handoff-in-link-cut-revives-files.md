# FS4: a replaced node that returned during a link cut revived deleted files

[Origins of copies](../copy-origins.md) have replaced the tombstones. The last release with that code and its tests is 04f48ff.

**Found by** an independent tester of the fixes to files and commands, a model.

**How it showed.** Cleanup deleted 60 files while a3 was dead and replaced. a3 started during a link cut, and up to 28 of them answered 200 again, later at both sites.

**Cause.** A handoff kept the [tombstones](missed-delete.md) only if the other site confirmed the delete. Without an answer it used ordinary writes and renewals, which end them.

**Fix.** Without an answer the node copies the file to the replicas as repair does, renews nothing, and deletes its own copy once all of them have it.
A later upload at the other site is still safe, because downloads and cleanup ask that site themselves.

A first version kept the surplus copy until the other site answered. That [blocked the removal](decommission-without-roles-waits.md) of a node without a route to it.

**Test.** `TestHandoffWithoutThePeerSiteKeepsTombstones`. In the tester's script the downloads answer 503 during the cut and 404 after it.

**Cost.** If only the other site has a later upload of the file and no envelope lists it, its downloads here answer 503 during a cut until a catch-up has renewed it.
