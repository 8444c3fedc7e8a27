# GD1: compaction dropped tombstones that a skipped pack still needed

**Found by** a review of the design of erasure, by a model, in a unit test.

**Symptom.** Compaction copied the intact files of a pack and left the pack for one damaged file. One of the copied files was deleted. After further compactions and a rebuild of the index, it was back.

**Cause.** A tombstone was kept only while the pack of the copy that it names existed. For a second, untracked copy the store relied on removing that pack first, but a pack with a damaged entry is never due.

**Fix.** While another pack has `flagHasUntrackedCopy`, compaction copies each tombstone of an absent file as a tombstone. The format is unchanged. A copy whose tombstone release 0.3 has already dropped still returns in a rebuild. It is then one old copy, which [proves nothing](../copy-origins.md).

**Tests.** `TestTombstonesOutliveAPackWithADamagedCopy` fails without the fix.

**Cost.** One record header per deleted file, until the pack is gone and the next compaction.
