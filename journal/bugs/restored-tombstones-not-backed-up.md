# GB2: incremental runs never stored the tombstones that a restore had added

**Found by** an independent tester of backups, a model.

**Symptom.** A tenant was restored into a cluster whose repository had had a run. After a restore from that repository, 6 purged envelopes answered 404, and a repeated import stored erased data again.

**Cause.** A run finds changes by feed rows, and a restored tombstone has none.

**Fix.** From cluster version 6 the header has the position of the latest merged purge of each log, and a cursor before it is void. A cursor also says whether that rule applied, so the rise to version 6 voids each once, and that comparison stores the tombstones which earlier runs have missed. The finder's script passes.

**Rejected on paper.** A hidden feed row or a new index would need rules in the feed, the seeding and the merge of replicas, for a rare event.

**Tests.** `TestIncrementalBackupStoresRestoredTombstones`, `TestBackupCursorIsVoidOnceAfterRiseToCorrectedRules`.

**Cost.** One comparison of every shard after the upgrade, and of one shard after each merged purge. While a restore adds tombstones, each run compares. A tombstone that is restored below version 6 is stored only by `run --full`, or at the rise.
