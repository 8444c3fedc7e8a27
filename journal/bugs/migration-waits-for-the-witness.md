# GE19: a migration while the witness was down stopped both sites

**Found by** an independent tester of edge cases, a model.

**Symptom.** After the documented migration from release 0.1 with the witness's machine dead, no node became ready, and every read got 503 at both sites.

**Cause.** A disk of release 0.1 has no anchor, so `mayBeRestoredLocked` took every migrated disk for a possibly restored copy. With both sites in that state only the witness could decide.
The manual already said that the last run of release 0.1 is assumed to be complete, but only `mayLackLastWrites` followed it.

**Fix.** The exception moved into `mayBeRestoredLocked`, so that every question about a migrated disk uses it. Evidence against the disk from the witness or the other site still counts. The finder's script passes.

**Cost.** If both sites are put back to their state before the migration and migrated again while the witness is down, nothing notices.

**Test.** `TestMigrationWithoutTheWitnessServesAtBothSites`.
