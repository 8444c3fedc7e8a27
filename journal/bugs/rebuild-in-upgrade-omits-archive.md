# HF5: a site that was rebuilt during the upgrade never attached its configured archive

**Found by** an independent tester of files and the archive, a model.

**Symptom.** Site b ran the new release at cluster version 5 and was wiped. Both sites stayed `catching_up` until an operator attached the configured location, which no command had ever changed.

**Cause.** The [fix of GV16](rebuild-attaches-abandoned-location.md) needs the peer's memory that the attachment followed the configuration. Below version 6 the peer cannot store that.

**Fix.** While the attachment has no generation, every upgraded node keeps the object `configured` in the configured store: `attached` while that is the site's store, otherwise `abandoned`. A rebuilt site attaches a store with the awaited id and `attached`, and never one with `abandoned`.
A declaration still needs the operator's attach in that state, because a site that is wiped right after a move may not have updated the object.

**Rejected or failed.** The first version only deleted the object after a move, and its test failed three times in one series of runs on a loaded machine. Below version 6 a shard forgets its former archive once it owes no file, so a site that had evicted nothing took the abandoned location for its first archive.
Attaching any configured store with the awaited id, as release 0.3 does. After a move, purges would be reported as erased while the real archive keeps their bundles. A field in the shards or the site map, which replicas of release 0.3 would not write.

**Tests.** `TestSiteRebuiltDuringTheUpgradeAttachesOnlyAnUnmovedConfiguredArchive`, `TestConfiguredArchiveWithoutAGenerationNeedsItsMarker`.

**The finder's script.** Site b attaches its archive by itself, and the state is `in_sync` without a finding.

**Cost.** A site that is wiped before any of its nodes has run the new release has no marker, and nothing else shows whether its archive was moved. It reports `archive_awaited` and needs the command; if it needs no evicted file, it may instead attach the configured location, as release 0.3 does. A site that has refused an abandoned location and owes no file reports `archive_awaited` only from version 6 on. The object stays after the upgrade.
