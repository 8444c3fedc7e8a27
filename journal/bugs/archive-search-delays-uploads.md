# HF2: with an archive, one slow node delayed every upload at its site

**Found by** an independent tester of files and the archive, a model.

**Symptom.** A delay of 200 ms at one of five nodes raised the median of uploads from 53 ms to 410 ms, also once that node led no shard. With two nodes down it was 770 ms.

**Cause.** The [fix of GH5](evicted-file-counts-as-new.md) searches the locators to choose between 200 and 201. That search waited for every running node, and then retried each shard without a leader until its timeout.

**Fix.** A search for locators ends once a confirmed leader of every shard has answered. The search of uploads and downloads does not retry a shard of which no majority is up. Other searches still wait for every node, since any node may know of a damaged hot copy.

**Rejected.** Ending the wait when the peer's copy is complete. Over a short link that is sooner than the search, so an evicted file would get 201 again.

**Tests.** `TestUploadAtASiteWithAnArchiveWaitsForNoSlowOrDeadNode`. Its medians were 202 ms and 752 ms without the fix.

**The finder's script.** The median is 35 ms before the fault, and 36 ms while the node is degraded.

**Cost.** Uploads wait for a slow node until it has lost its shards, and for an election.
