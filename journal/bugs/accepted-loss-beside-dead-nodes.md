# JQ1: after an accepted loss, two dead nodes kept both sites from `in_sync`

**Found by** an independent tester of backups and the archive, a model. The fix of [JB6](declaration-hides-damaged-bundles.md) caused it.

**Symptom.** Both archives had lost 30 bundles, and the loss was accepted. After two of seven nodes of site b had died, both sites stayed `catching_up`, and the nodes were never replaced.

**Cause.** A bundle counted as unrepairable only while each pass proved that its file was at neither site. Two dead members of a file's group prevent that proof, and their removal waits until no repair is pending.

**Fix.** An accepted loss needs no new proof. It suffices that the peer site is caught up, both sites answer without the file, and neither reports a failure of its archive. Keeping the last certain answer in memory was rejected, because the leader can be one of the dead nodes.

**Cost.** A node that has missed the acceptance, for example because it joined later, still needs the proof while it leads the shard.

**Test.** `TestAcceptedLossesAllowInSyncBesideTwoDeadNodes`.
