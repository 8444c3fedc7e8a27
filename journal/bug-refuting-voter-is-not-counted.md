# TA2: a shard waited for a disk that had returned

**Found by** an independent tester of the fixes to cold starts, a model.

**How it showed.** As in [TA1](bug-committed-tail-is-dropped.md), but b2 knew its entries to be committed, and so quarantined its replicas. Most shards answered 503 until `site recover`, which restored everything and reported possible loss.

**Cause.** A quarantined replica counted as compared only if its whole disk had been replaced.

**Fix.** It also counts if it comes from the node's present disk, and this run started with all writes of that disk.

**Test.** `TestCountersAndVerdictsTravel` covers the verdict. The tester's script, which failed 4 of 4 runs, passed both.

**Cost.** None.

**What failed.** The first version needed an unchecked disk. A node whose replicas are all quarantined marks its disk as checked at once, so it now remembers the verdict.

**What remains.** If that mark precedes the comparison of the counters, or the node restarts again, the shard still needs `site recover`.
