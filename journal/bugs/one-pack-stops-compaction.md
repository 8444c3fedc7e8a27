# GF7: one pack that could not be opened stopped all compaction on its node

**Found by** an independent tester of the file channel, a model.

**Symptom.** After a purge of the files of a pack with a corrupt inode, purged documents in intact packs of that node stayed for good.

**Cause.** `Compact` returned at the first error, and always began with the oldest due pack.

**Fix.** It tries each due pack once per call, and returns the first error at the end. It still stops at a full disk. The failed pack stays in the table, so erasure keeps reporting it. Skipping is safe only together with [the fix of GD1](compaction-drops-needed-tombstones.md).

**Rejected.** Dropping the pack from the table, which would let erasure succeed while the bytes exist. Removing it unread, which would lose its tombstones and commit records after an error that may pass.

**Tests.** `TestCompactionContinuesAfterAPackThatFails` fails without the fix, for a failed open and a failed removal. In the tester's script none of the 10 purged documents remains.

**Cost.** None.
