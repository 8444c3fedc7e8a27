# JU2: a rebuilt site with both releases never attached its configured archive

**Found by** an independent tester of the upgrade, a model. It is the rest of [HF5](rebuild-in-upgrade-omits-archive.md), and no release has it.

**Symptom.** Both sites stayed `catching_up` with `archive_awaited`, and nothing was logged.

**Cause.** The configuration attaches an archive only once every shard has named its former one. A leader of release 0.3 never answers that question.

**Fix.** Below cluster version 6, the object `configured` with the content `attached` replaces the shards' answers. The finder's script passes in four rebuilds.

**Test.** `TestConfiguredArchiveNeedsItsMarkerWhileShardsAreUnknown` pins the rule, and `TestMixedSiteThatIsRebuiltAttachesItsConfiguredArchive` runs it.

**Cost.** A first attachment or a change by the configuration still waits until the site's nodes are upgraded.
