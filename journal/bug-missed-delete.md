# K45: a node that missed a delete spread the file again

**Found by** a model that read the code before this round.

**Symptom.** Reproduced on processes: a purged file answered 404, and then 200 after a2 had returned.

**Cause.** Cleanup deletes with one node silent, and nothing told that node.

**Fix, in part.** A starting node asks the others for their recent deletes before it serves. It deletes its copy if every other member rules out a copy with authority,
which excludes a later upload. Repair and the handoff trigger the same check before they copy a deleted file. It costs one call per node at a start, with a timeout of 1.2 s.

**Still open.** A paused or cut-off node serves its copy until the next repair round, and keeps one whose grace period has not ended on its own clock.
If another member has restarted, or 65,536 later deletes have displaced the entry, the file returns for one grace period. The last test below shows the restart, and is expected to fail.

**Rejected on paper.** Deleting only with all nodes present would keep purged files readable for as long as one machine is dead. Durable tombstones alone
prove nothing after a restart: the disk may be an old copy from before a later upload.

**Tests.** `TestNodeThatMissedADeleteDoesNotServeTheFile`, `TestRepairDoesNotSpreadTheCopyOfAMissedDelete`, `TestMissedDeleteOutlastsRestartsOfTheOtherNodes`.
