# RB6, MB2: the quarantine fills a nearly full disk

**Found by** an independent tester of the runbook, a model (RB6), and by the model that fixed it (MB2).

**How it showed.** A node with 170 MB of records and 70 MiB free returned on a disk that the site had replaced. The disk filled up, and the node exited six or seven times (RB6).
The disk also filled up when a restored site retired its shards (MB2). Nothing was lost.

**Cause.** Each shard got its own checkpoint, which flushes the DB and links its tables. The flush started compactions. Those freed nothing, and the next checkpoint linked their output too.

**Fix.** The reset of a disk makes one checkpoint for all shards. That did not help MB2, where the shards are retired one by one. So on a disk with less free space than twice
the records, no compaction starts for 30 s after the start and after each checkpoint, and consecutive checkpoints share their tables.

**What failed.** A pause at the checkpoints alone passed the tester's script. But a DB that is due for a compaction starts it when it opens, just before the reset, and that filled the disk too.

**Rejected on paper.** A pause for as long as the quarantine has a replica. A damaged one can stay for days, and Pebble stops all writes at 200 uncompacted flushes.

**Test.** `TestQuarantineNeedsNoSpaceForASecondCopy`, with one case for each.

**Cost.** The space of a returned disk's records is freed only when its last shard is merged. Compactions can still copy linked tables if one is already running,
if retirements are over 30 s apart, and after 100 uncompacted flushes, which override the pause. That last case was not run. These are costs only: since [DL1](compaction-fills-the-disk.md), a compaction fails before it fills the disk.
