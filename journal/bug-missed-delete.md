# K45: a node that missed a delete spreads the file again

**Found by** a model that read the code.

**Symptom.** Reproduced on processes: a purged file answered 404, and then 200 after a2 had returned. All copies go one grace period later.

**Cause.** Cleanup deletes with one node silent, and nothing tells that node.

**Attempt, undone.** A starting node asked the others for their recent deletes, and deleted its copy if every other member ruled out a copy.
That destroyed the only copies on a returned disk ([RE3](bug-missed-delete-destroyed-merged-files.md)), which is worse than this bug.

**Rejected on paper.** Deleting only with all nodes present would keep purged files readable for as long as one machine is dead. Durable tombstones alone
prove nothing after a restart: the disk may be an old copy from before a later upload.

**Fix.** Nothing more is deleted, and repair still copies the file. But each node keeps a tombstone in memory for its recent deletes, which only an upload, a fetch or a renewal ends.
A download first asks two nodes of the list. If at neither site a write quorum can hold the file without a tombstone, and no shard lists it, the answer is 404.
A returning substitute or former member hands such a file off without ending the tombstones. All this starts at cluster version 3.

**Cost.** Two small lookups inside the site per download. A download of a file that the site lacks, and so each 404, takes one more round trip between the sites. The tombstones take about 3 MB per node.

**Still open.** The file is served again, for one grace period, if a node that deleted it is down, has restarted, has left the list or has forgotten it after 65,536 later deletes.
Two holders without a tombstone look like a later upload, and a 404 for that would be the worse error. A create that names the hash also succeeds, and then keeps the file.

**Tests.** `TestNodeThatMissedADeleteDoesNotServeTheFile`, `TestRevivedFileCountsAsDeletedUntilItIsUploadedAgain`. `TestRevivedFileCountsAsDeletedAfterARestart` is expected to fail.
