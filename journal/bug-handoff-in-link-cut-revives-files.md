# FS4: a replaced node that returned during a link cut revived deleted files

**Found by** an independent tester of the fixes to files and commands, a model.

**How it showed.** Cleanup deleted 60 files while a3 was dead and replaced. a3 started during a link cut, and up to 28 of them answered 200 again, later at both sites.

**Cause.** A handoff kept the [tombstones](bug-missed-delete.md) only if the other site confirmed the delete. Without an answer it used ordinary writes and renewals, which end them.

**Fix.** Without an answer the node copies the file to the replicas as repair does, renews nothing and keeps its own copy. It decides once the other site answers.

**Test.** `TestHandoffWithoutThePeerSiteKeepsTombstones`. In the tester's script the downloads answer 503 during the cut and 404 after it.

**Cost.** Those surplus copies stay until the other site answers, which can delay the removal of the returned node.
