# GB21: a purge by `fork resolve` had the time of the last step

**Found by** an independent tester of backups, a model.

**Symptom.** `prune` deleted the envelope less than a second after the operator had chosen the branch `purged`.

**Cause.** The event of that purge took the time of the envelope's last step, and the tombstone took the time of the event.

**Fix.** A scan reports the later of the event's time and that of its merge, which also corrects existing rows. From cluster version 6 the event has the time of the command. Before a prune deletes an envelope whose tombstone is not later than its last stored step, it asks the cluster for the time and corrects the tombstone. The finder's script passes, with `1 retained`.

**Tests.** `TestPurgeOfForkHasTimeOfItsResolution`, `TestPruneCorrectsTombstoneWithTimeOfLastStep`.

**Cost.** A prune reads the manifest of each envelope that it deletes. A tombstone of release 0.3 is not corrected if the repository lacks the envelope's last step. `--purged-since` counts a merged purge from its merge.
