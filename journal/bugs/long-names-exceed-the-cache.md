# GT4: long names stay in the memory of every replica

**Found by** an independent tester of load and limits, a model.

**Symptom.** 14 envelopes with 130 reassignments each, whose `name` had 1 MB, took all three nodes of a site past 2 GiB, with no request in flight. The same bytes as metadata stayed under 300 MiB. No memory cgroup was used, so the kill by the kernel is inferred.

**Cause.** A compact history drops only metadata. The cache evicts by generations, so an entry that exceeds its shard's share stays until later traffic of that shard rotates it out.

**Fix.** A compact history keeps no text of its inner steps. File names over 255 bytes are replaced by a prefix and their SHA-256, which is all that `replaces` compares, and a list reads each party's last reassignment from storage.
The compact histories of all shards share one cache of 64 MiB, which evicts by bytes. A history that exceeds its shard's share moves there at the next flush, on followers too. A history is compacted while it is read.
Large rows of bulk sends, the steps that repeats load, and the last step in each replica's scratch buffers were not bounded either.

A limit on the lengths of names was rejected: release 0.3 documents none, and stored envelopes can have such names.

**Test.** `TestLongNamesDoNotExceedTheHistoryCache`, `TestCompactHistoriesOfAllShardsShareOneLimit`, `TestCompactHistoryOfLargeStepsAnswersLikeTheCompleteOne`, `TestAbbreviatedFileNamesGiveTheSameVerdicts`.
After the 16 envelopes of the tester's script, the nodes have 470 to 545 MiB.

**Cost.** One read per reassigned party when a list shows a compact history. A 409 quotes only the beginning of a file name over 255 bytes.
