# PV1, QI3: a create at a delayed node timed out while it fetched an evicted file (QI3 is open)

**Found by** `TestReferencesBulkSendsAndPurgesRaceEviction`, which failed in a few percent of its runs.

**Symptom.** At a node with 150 ms of delay to two of its three neighbors, a bulk send that named an evicted file got 503 after 3.8 s.

**Cause.** Each query of that node takes 0.3 s, and the request makes more than ten in series. The [fix of PB6 and PB8](fetch-revives-purged-file.md) added four of them. The fetch of a file of up to 1 MiB did not count as progress.

**Fix.** A write's timeout restarts when the fetch of a file that it names has the first chunk, and again when that file is pinned. Since [PD3](large-files-silence-writes.md) such a request gets interim responses, so it is never silent for 4 s.

**Test.** `TestCreateAtADelayedNodeOutlastsThePromotionOfItsFile`. The finder passed 60 runs, in which the slowest create took 5.8 s.
`TestFetchOfSmallFileIsProgress` replaces a test that asserted the opposite, to prevent such a silence.

**Cost.** A write that fetches a small file and then stalls gets its 503 up to 7.6 s later.

**Open: QI3,** found by an independent tester of this fix, a model. HTTP/1.0 has no interim responses, so such a write is silent until its answer: 4.1 to 6.3 s on processes, against a 503 after 3.8 s before.
Any long request over HTTP/1.0 has that silence. Ending it would mean a 503 for every such request that needs over 4 s, in every repeat, so nothing was changed. `TestCreateOverHTTP10IsNotSilentDuringThePromotionOfItsFile` is expected to fail.

| Earlier attempt | Result |
| --- | --- |
| Search for a file of one chunk after it was read, and write it once (`db066bba`) | Three queries fewer, and 1 of 36 runs failed, against 0 of 8 before. Undone: it showed no gain, and a write that stalls after the search could store a purged file. |
| Reuse the origin and the pin | 3 of 32 runs failed. |
