# GO6: A lone site reports files as missing that it has

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** With site b down, site a replaced its three nodes. `files_missing` then named up to 202 files, all of which it served.

**Cause.** A merge appends the files of a departed replica as owed, and nothing settled owed records while the peer was gone.

**Fix.** While the peer is gone, the leader walks the owed list, pins the files that the site has, and settles the records that are complete. It uses the lookup and the pin of a declaration, and the existing command, so it needs no cluster version and also repairs the lists that release 0.3 has left. A first test restarted the site, and passed without the fix, because a new leader fetches until it finds the peer gone.

**Tests.** `TestLoneSiteOwesOnlyTheFilesThatItLacks`. The tester's script passes, with `files_owed` 0.

**Cost.** Each shard looks up at most 64 records per 50 ms, and repeats an unchanged list after 30 s. A file that only the archive has stays owed.
