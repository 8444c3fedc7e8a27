# PN1: after a comparison, a stored create of an isolated site kept every run incomplete

**Found by** an independent tester of the fixes, a model. It is the rest of [JQ5](absent-site-keeps-runs-incomplete.md).

**Symptom.** A run stored the create and exited with 0. `run --full` and each later run exited with 1, until the heal.

**Cause.** A comparison that begins at the other site makes the origin list the create again. The run read an unreadable create only if the repository had nothing of the envelope.

**Fix.** It also does so if the repository has no tombstone, and no bundle but that create.

**Test.** `TestComparisonIsCompleteBesideStoredCreateOfIsolatedSite` fails without the fix. The test of JQ5 has one shard, whose scan begins at the origin.

**Cost.** None.
