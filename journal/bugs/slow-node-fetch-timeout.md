# PV1: a create at a delayed node timed out while it fetched an evicted file

**Found by** `TestReferencesBulkSendsAndPurgesRaceEviction`, which fails in a few percent of its runs.

**Symptom.** At a node with 150 ms of delay to two of its three neighbors, a bulk send that named an evicted file got 503 after 3.8 s.

**Cause.** Each query of that node takes 0.3 s, and the request makes them in series. The [fix of PB6 and PB8](fetch-revives-purged-file.md) added four to a promotion: the origin, the search, the renewal, and a pin that the write used to imply. The other site's fetch for the same create grew too.

**Partial fix.** A file of one chunk is searched for after it was read, and then written once as an upload (`storeSmallFile`). That removes three of the four queries. A file that the search does not find takes the earlier path.

**Rejected.** Counting a finished fetch as progress: a node could be silent for over 4 s, against `no_hang`. Reusing the origin and the pin alone: 3 of 32 runs failed.

**Cost.** A fetch of a small file that no longer exists searches twice. A write that stalls after the search can store a purged file after cleanup has run, whereas a stalled renewal would find no copy.

**What remains.** The test failed in 1 of 36 runs with the fix. In the slowest traces the file is evicted after the request has found it to exist. The existence query, the pin, the reads of both hot tiers, the locator, the search and the write then take up to 2.5 s, before the commit and the other site's fetch. At 2686d452, before the fix of PB6, the slowest create of 8 runs also took 3.8 s. Not tried: skipping the read of this site's hot tier after the pin has found no copy.
