# GV8: an unfinished bundle was never erased if its envelope was purged during a rebuild

**Found by** an independent tester of the archive and of erasure, a model.

**Symptom.** After the rebuild, the attachment and an audit, `NAME~RANDOM` was still in the directory archive with the signer's address, and the erasure was reported.

**Cause.** A shard without an adopted archive queues no erasure and relies on the audit, whose listing hid unfinished uploads and, in a bucket, noncurrent versions. The status did not wait for an audit. It also did not show a purge that the rebuilt site knew only as a seeded tombstone.

**Fix.** The audit ends with `Store.ListRemnants`, and queues the purged envelopes among those keys. A purge stays pending until an audit of its shard that began after it is complete. From cluster version 6, the leader adds a row with the present time to a seed page that has a tombstone, so the seeded purges count as one new purge. The row is part of the command, so the replicas need no new rule.

**What remains.** MinIO lists multipart uploads only by their whole key, so the audit does not see them there. Only a bundle above 5 GiB uses one.

**Tests.** `TestErasureIsReportedOnlyAfterTheUnfinishedBundlesAreGone` and `TestRebuiltSiteShowsAnEarlierPurgeUntilItsArchiveIsErased` fail without the fix. `TestListRemnants` covers a directory and MinIO. In the tester's script the archive keeps nothing.

**Cost.** An audit lists each shard twice.
