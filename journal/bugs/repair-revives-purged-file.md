# GF8: the repair of a damaged copy revived a purged document

**Found by** an independent tester of the file channel, a model.

**Symptom.** One node of each site missed a delete, and one of the two copies had a flipped bit. A second after their return, both sites served the document.

**Cause.** A node fetched any file of which its site had no intact copy, and a fetched file counts as an upload.

**Fix.** It fetches only a file with a proof at either site, with a reference, or whose damaged copy is itself an upload inside the grace period. It repeats the questions while a shard is silent. A download of a large file that falls back to the peer site started the same fetch, and now goes through the same check.

**Tests.** `TestRepairOfADamagedCopyFetchesOnlyAFileThatExists` fails without the fix. In the tester's script the downloads get 404 or 503, and none the bytes.

**Cost.** One more round trip before such a fetch. After a download's fallback, the fetch starts up to 1 s later.
