# K45: a node that missed a delete spreads the file again

[Origins of copies](../copy-origins.md) have replaced the tombstones. The last release with that code and its tests is 04f48ff.

**Found by** a model that read the code.

**Symptom.** Reproduced on processes: a purged file answered 404, and then 200 after a2 had returned. All copies go one grace period later.

**Cause.** Cleanup deletes with one node silent, and nothing tells that node.

**Attempt, undone.** A starting node asked the others for their recent deletes, and deleted its copy if every other member ruled out a copy.
That destroyed the only copies on a returned disk ([RE3](missed-delete-destroyed-merged-files.md)), which is worse than this bug.

**Rejected on paper.** Deleting only with all nodes present would keep purged files readable for as long as one machine is dead. Durable tombstones alone
prove nothing after a restart: the disk may be an old copy from before a later upload.

**Fix.** Nothing more is deleted, and repair still copies the file. But each node keeps a tombstone for its recent deletes, which an upload, a fetch, a renewal or the [repair of a later upload](stale-tombstones.md) ends.
A download, or a write that names a hash, first asks two nodes of the list. If at neither site a write quorum can hold the file without a tombstone, and no shard lists it, the answer is 404 or 422.
If there is a tombstone and only a silent node could complete such a quorum, it is 503. All this starts at cluster version 3.

| Event | What keeps the tombstones |
| --- | --- |
| A restart | They are saved in `deleted-files` in the background, each with the upload time of the node's copy. An upload raises that time durably, so a start drops an obsolete one, and no upload waits for the save. A disk that is reset or found to be an old copy loses them all |
| A deleting node fails after the return | Before repair copies the file, the returned node adopts the tombstone, if the others rule out a later upload and its copy predates its start |
| A move, or the handoff of a substitute or former member | Neither renews a file that counts as deleted. A new replica [inherits the tombstone](move-drops-tombstones.md) |

**Cost.** Two small lookups inside the site per download, and per write that names a file without carrying it. If the site lacks the file, and so for each 404 and 422, one more round trip between the sites.
The tombstones take up to about 11 MB of memory (estimated) and 3.7 MB of disk per node, and up to 500 KB/s of writes during cleanup.

**Two further attempts, not kept.**

| Attempt | Result |
| --- | --- |
| A wiped node inherits the tombstone if the other site confirms the delete | It hid a `single_site` upload. `TestWipedHolderOfASingleSiteUploadInheritsNoTombstone` shows that |
| The only holder adopts a tombstone if its copy's grace period has ended and all other members lack the file | With a wiped deleting node, processes served 7 of 60 files instead of 26 (one run each, on an overloaded machine). The cause of those 7 is unknown. The run that was to show that it hides no upload lost its shard quorum and gave no result |

**Still open.** The file is served again, for one grace period, if repair gives a copy to a second node without a tombstone before the returned node has adopted one: a deleting node has lost its disk, was restored or replaced,
crashed before its save (0.1 to 7 s), or has forgotten it after 65,536 later deletes. Two holders without a tombstone look like a later upload of which one copy was repaired, and a 404 for that would be the worse error.
It is also served if a deleting node and the other site are both silent during a request or the repair, because a `single_site` upload must stay readable without one machine.

**Tests.** `TestNodeThatMissedADeleteDoesNotServeTheFile`, `TestPurgedFileStaysUnknownAfterTheDeletingNodesRestart` and those of `internal/blob/missed_deletes_test.go`.
`TestRevivedFileCountsAsDeletedIfADeletingNodeHasLostItsDisk` is expected to fail.
