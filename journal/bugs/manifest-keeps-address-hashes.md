# NI7: hashes of purged addresses stayed in the manifest of the records DB

**Found by** a reading of the code, a model. It was a documented exception. `TestErasureRemovesDeletedKeysFromTheManifests` reproduces it.

**Symptom.** Pebble's manifest names the first and last key of each table that it has ever listed. A key of the address index stayed there until the node had restarted twice.

**Cause.** Pebble rotates the manifest at 128 MiB or at a start, keeps one predecessor, and has no call for a rotation.

**Fix.** The threshold is 64 KiB. After its compaction, a pass flushes and compacts tombstones with 4 KiB keys until every manifest that existed then is deleted. Pebble also requires that a manifest's edits name more tables than the DB has, so a large DB still rotates rarely.

**Rejected.** A threshold of 1 byte, with which a small DB would rotate at nearly every flush.

**Tests.** `TestErasureRemovesDeletedKeysFromTheManifests` fails without the fix. Rotations in a running node are now routine, so `TestCrashDuringTheRotationOfManifestsIsNotTakenForDamage` checks crashes during them.

**Cost.** Per pass, some small flushes; in an idle DB, a number in proportion to its tables. Not measured on a large DB.
