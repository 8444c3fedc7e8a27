# TE2: after a missed delete, a move serves purged files again

[Origins of copies](../copy-origins.md) have replaced the tombstones. The last release with that code and its tests is 04f48ff.

**Found by** an independent tester of the tombstones and decommissions, a model.

**How it showed.** a3 was stopped while cleanup deleted the files of 60 purged envelopes. It returned after `replace_after`, or two nodes were added after its return.
Then 28 to 42 of the files answered 200, and creates that named one got 201. No deleting node had a fault.

**Cause.** A node that received a copy never learned its tombstone. So a node that was no replica at the delete held the file without one, and `getDeletionAnswer` takes two such holders for a later upload.

**Fix**, from cluster version 4. Before a repair, a move or a handoff copies a file, the receiver asks the members. It adds a tombstone only if they rule out a later upload
and the other site reports none, so only for a file that already counts as deleted. A joining node receives no uploads, so in the last pass of a move each replica
checks its tombstones again, while a failed former member still counts. In doubt it ends them.

**Cost.** One lookup inside the site per 512 copied files, and one round trip between the sites if any of them is deleted.
A move that meets such doubt, or two nodes that do not answer, still serves the file, as [K45](missed-delete.md) describes.

**Tests.** `TestRevivedFileCountsAsDeletedAfterAMoveToTwoNewReplicas` and `TestHandoffPassesTheTombstoneToAReplicaThatDidNotDeleteTheFile` fail without the fix.
`TestLastPassEndsATombstoneThatWasInheritedBeforeALaterUpload` fails without the second check.
On processes, the two cases above served 23 and 32 of 60 files without the fix, and none with it (one run each).
In a second pair of runs, on an overloaded machine and with an [attempt at K45](missed-delete.md) applied, the return after `replace_after` served 1 of 60, and the added nodes none. The cause of that one is unknown, so TE2 is still open.
45 files that were uploaded again before, during and after a move, with a node killed, a node wiped and the other site down, never answered 404. Up to 10 of the 15 other, purged files were served in that run.
