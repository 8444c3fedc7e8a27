# GB21: a purge by `fork resolve` had the time of the last step

**Found by** an independent tester of backups, a model.

**Symptom.** `prune` deleted the envelope less than a second after the operator had chosen the branch `purged`.

**Cause.** The event of that purge took the time of the envelope's last step, and the tombstone took the time of the event.

**Fix.** A scan reports the later of the event's time and that of its merge, which also corrects existing rows. From cluster version 6 the event has the time of the command. Before a prune deletes an envelope whose tombstone is not later than its last stored step, or whose bundle is open or damaged, it asks the cluster for the time and corrects the tombstone. A tester, a model, found by reading that the first fix lacked the last two cases. The finder's script passes, with `1 retained`.

**Tests.** `TestPurgeOfForkHasTimeOfItsResolution`, `TestPruneCorrectsTombstoneWithTimeOfLastStep`, `TestPruneCorrectsTombstoneWhoseBundleLacksLastStep`.

**Cost.** A prune reads the manifest of each envelope that it deletes. It scans a shard's purges once if it needs a time. A tombstone of release 0.3 is not corrected if the repository has a finished branch and the other branch had a later step. A prune and a full run ([JK3](purged-since-misses-old-tombstone.md)) correct the others. `--purged-since` counts a merged purge from its merge.
