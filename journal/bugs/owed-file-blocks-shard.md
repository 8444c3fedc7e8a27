# K28: a file that cannot cross blocks its shard

**Found by** an earlier review (issue 11), by a model.

**How it showed.** One action on an envelope whose owed file was lost or held back stopped its shard for all tenants.

**Cause.** The gate waited for a lost file without end, and a step was appended while up to 1 MiB of its owed files were still being sent.

**Fix.** The gate already passed lost files (lost-files.md). Now a step is appended only after its envelope's owed files have crossed, whatever their size.
While the peer owes files in the shard, the same holds for files that the request names.

**Tests.** `TestLostFileBlocksNoLog` covers the first half. `TestFileThatCannotCrossDelaysOnlyItsEnvelope` fails without the second, and replaces a test that required the overlap. There was no script.

**Cost.** During a file catch-up, the first action on an envelope from the outage, and a create by hash, take one more round trip.

**Left.** The gate has no timeout. A new small file still crosses together with its step, and so does a small referenced one that only another shard owes. If records
cross and no file does, such a step blocks its shard, so the tests that hold all files back still pause their load.
