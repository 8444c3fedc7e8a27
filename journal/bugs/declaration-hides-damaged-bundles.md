# JB6: a site with missing bundles was `in_sync` after a declaration

**Found by** an independent tester of backups, a model.

**Symptom.** Site a lost its disks, and site b its bundles. After `declare-destroyed a` and the rebuild of a with its archive, both sites were `in_sync` with 60 damaged bundles at b. `site drain a` printed "safe to stop", and the envelopes then answered 503. The fix of JR3 hid this until `accept-lost-files`.

**Cause.** Only the owed record of a repair kept the site from `in_sync`. A declaration must empty the owed list before the peer is seeded, and leaves the locator damaged.

**Fix.** The state follows the locators: each node reports the damaged bundles of the shards that it leads. It leaves out those for which its latest pass has found a file at neither site, while the peer's group owed nothing. So an accepted loss still ends in `in_sync`.

**What failed.** Without the condition on the peer, the test still saw `in_sync`: a rebuilt site that awaits its archive answers that it lacks the file, and is complete before the survivor's next pass.

**Cost.** A site with a bundle that is lost for good is `in_sync` up to 15 s later after an outage or an acceptance, and only after a pass over the due envelopes after an election. A leader of release 0.3 reports no count.

**Tests.** `TestDamagedBundlesPreventInSyncAfterADeclaration`, `TestBundlesWithAcceptedLossesAllowInSync`.
