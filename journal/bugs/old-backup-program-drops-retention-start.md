# PP1, PP2: the backup program of release 0.3 ran beside formats that it does not know

**Found by** an independent tester of holds and clocks, a model (PP1), and by reading (PP2).

**Symptom.** PP1: `backup run` of 0.3 reported success at cluster version 6, but dropped the deferred start of a retention period. All six restored envelopes could be purged at once.
PP2: a prune of this release could write a record under `root-deletions/` into a repository of format version 1, where a run of 0.3 ignores it.

**Cause.** Only a run of this release raises the repository's format, and the nodes served any program.

**Fix.** A scan names the highest cluster version that its program knows. From version 6, a node answers 409 to a lower one or none.
A prune deletes no shared file before a run has raised the format.

**Tests,** which fail without the fix: `TestScanOfRelease03IsRefusedAtVersion6`, `TestNoRootIsDeletedWhileRelease03CanOpenTheRepository`.
In the finder's script the run of 0.3 now exits with 1, and the message names the cause.

**Cost.** A backup machine that is not upgraded stores nothing from version 6 on. The first prune of this release must follow a run.

**Limit.** A run of 0.3 that has scanned a shard before the rise can still read its records afterwards. The first run of this release compares every shard.
