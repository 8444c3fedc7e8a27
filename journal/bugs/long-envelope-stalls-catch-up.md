# GT1: one long envelope keeps a returned site from reaching `in_sync`

**Found by** an independent tester of load and limits, a model.

**Symptom.** During an outage one envelope got 1,200 views with 100 KB of metadata, 480 of them with a file. 150 s after the return the sites were not in sync, and about 2% of another tenant's requests got 503, also at the site that had stayed up.

**Cause.** The drain of owed files asks for each owed record whether its envelope is open. `readLastStep` answers by scanning and copying every step, on the event loop, so a page of 64 records reads 64 x 120 MB. The node falls silent and loses the leadership, and its successor starts the pass again.

**Fix.** `readLastStep` scans up to 8 rows or 32 KiB, and then bisects by version. A page of owed records ends once it has read 512 KiB of steps, and the search for bases after 256 KiB per envelope and 4 MiB per batch.
A purge, a takeover's removal of steps and a declaration had the same mistake, and now work on the compact history of [GT4](long-names-exceed-the-cache.md).

Loading a history that no cache had, as after a restart, also read every step. From cluster version 6, an action over 8 KiB or after version 16 has an *outline*: a small row with what a compact history keeps of it.
A load reads 256 KiB of steps, the outlines and the last step. A seeding and the backfill derive the outlines, and a load reads the steps wherever one is missing or does not fit the hash chain.

**Test.** `TestLongEnvelopeIsLoadedWithoutItsSteps`, `TestOutlinesOfDeletedStepsAreIgnored`, `TestBackfillReadsALongEnvelopeInPages`, `TestStatusOfAnOwedEnvelopeIsReadWithoutItsHistory`, `TestPageOfOwedRecordsReadsABoundedSizeOfSteps`, `TestPurgeOfACompactHistoryReadsNoStep`. With the tester's script the sites are in sync after 8.4 s, and the other tenant's longest request takes 0.04 s.

**Cost.** A file whose base lies behind the first 256 KiB of its envelope's steps crosses whole in a catch-up. An outline takes about 200 bytes.

**What remains.** The event loop still reads one whole history for a merge, a conflict or the removal of its last steps in a takeover. So does the backfill of an upgrade from release 0.2, once.
