# GV16: a rebuilt site started a new archive in the location that it had left

**Found by** an independent tester of the archive, a model.

**Symptom.** The site wrote a new `identity` into the emptied configured directory, refused its real archive, and reported purges as erased while that kept their bundles.

**Cause.** The wiped site map had forgotten that an operator had superseded the configuration, and the attach did not know what the shards awaited.

**Fix.** The configuration attaches an archive only once every shard is seeded and has answered. If one remembers an archive, the location must have exactly its [generation](declaration-trusts-abandoned-archive.md), unless the former attachment followed the configuration too. The awaited archive needs no `--replace`.

**Rejected or failed.** Letting the configuration attach only a site's first archive. That would have ended the unattended rebuild of a site whose archive no command has touched.

**Tests.** `TestRebuiltSiteLeavesAnAbandonedConfiguredLocationEmpty`.

**The finder's script.** The attach succeeds, and the purged bundle is erased.

**Cost.** A rebuilt site attaches its configured archive only after the seeding, and without a generation only if the store has the [marker](rebuild-in-upgrade-omits-archive.md).
