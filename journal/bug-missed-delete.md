# K45: a node that missed a delete spreads the file again (open)

**Found by** a model that read the code.

**Symptom.** Reproduced on processes: a purged file answered 404, and then 200 after a2 had returned. All copies go one grace period later.

**Cause.** Cleanup deletes with one node silent, and nothing tells that node.

**Attempt, undone.** A starting node asked the others for their recent deletes, and deleted its copy if every other member ruled out a copy.
That destroyed the only copies on a returned disk ([RE3](bug-missed-delete-destroyed-merged-files.md)), which is worse than this bug.

**Rejected on paper.** Deleting only with all nodes present would keep purged files readable for as long as one machine is dead. Durable tombstones alone
prove nothing after a restart: the disk may be an old copy from before a later upload.

**Left to try.** Withhold such a copy from downloads unless a shard lists the file, and delete nothing.

**Test.** `TestNodeThatMissedADeleteDoesNotServeTheFile`, expected to fail.
