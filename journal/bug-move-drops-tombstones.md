# TE2: after a missed delete, a move serves purged files again

**Found by** an independent tester of the tombstones and decommissions, a model.

**How it showed.** a3 was stopped while cleanup deleted the files of 60 purged envelopes. It returned after `replace_after`, or two nodes were added after its return.
Then 28 to 42 of the files answered 200, and creates that named one got 201. No deleting node had a fault.

**Cause.** A node that receives a copy never learns its tombstone: `reconcileTombstones` reads only the receiver's own, and `serveTombstoneAdoption` serves only the source.
So a node that was no replica at the delete holds the file without one, and `getDeletionAnswer` takes two such holders for a later upload.

**State: open.** No fix was attempted. The last change of these rules caused [false 404s for fresh uploads](bug-stale-tombstones.md), which is the worse error, and another could not have been tested independently.

**Proposed fix.** Before a repair, a move or `handOffDeletedFiles` copies files, run `confirmTombstones` for all of them, add the tombstones at the receiver, and announce them to the source.

**Test.** `TestRevivedFileCountsAsDeletedAfterAMoveToTwoNewReplicas` is expected to fail.
