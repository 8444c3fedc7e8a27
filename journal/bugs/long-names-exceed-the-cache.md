# GT4: long names stay in the memory of every replica

**Found by** an independent tester of load and limits, a model.

**Symptom.** 14 envelopes with 130 reassignments each, whose `name` had 1 MB, took all three nodes of a site past 2 GiB, with no request in flight. The same bytes as metadata stayed under 300 MiB. No memory cgroup was used, so the kill by the kernel is inferred.

**Cause.** A compact history drops only metadata. The cache evicts by generations, so an entry that exceeds its shard's share stays until later traffic of that shard rotates it out.

**Open.** No fix has been tried. Planned rule: Keep only hashes and sizes in a compact history, evict by bytes across shards, and limit the lengths of names and addresses.

**Test**, expected to fail. `TestLongNamesDoNotExceedTheHistoryCache` finds 12 MB in a cache of 1 MiB. Its control with metadata passes.
