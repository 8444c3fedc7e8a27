# GT1: one long envelope keeps a returned site from reaching `in_sync`

**Found by** an independent tester of load and limits, a model.

**Symptom.** During an outage one envelope got 1,200 views with 100 KB of metadata, 480 of them with a file. 150 s after the return the sites were not in sync, and about 2% of another tenant's requests got 503, also at the site that had stayed up.

**Cause.** The drain of owed files asks for each owed record whether its envelope is open. `readLastStep` answers by scanning and copying every step, on the event loop, so a page of 64 records reads 64 x 120 MB. The node falls silent and loses the leadership, and its successor starts the pass again.

**Open.** No fix has been tried. Planned rule: The event loop never reads a whole history: seek the last row, decide once per envelope and page, and bound a page by time. `isOwedForPurgedEnvelope`, the archive's rules and `findOwedBases` scan in the same way.

**Test**, expected to fail. `TestStatusOfAnOwedEnvelopeIsReadWithoutItsHistory` counts 400 visited rows for an envelope of 400 steps.
