# PV1: a create at a delayed node times out while it fetches an evicted file (open)

**Found by** `TestReferencesBulkSendsAndPurgesRaceEviction`, which fails in a few percent of its runs, and is allowed to fail with that timeout.

**Symptom.** At a node with 150 ms of delay to two of its three neighbors, a bulk send that named an evicted file got 503 after 3.8 s.

**Cause.** Each query of that node takes 0.3 s, and the request makes them in series. The [fix of PB6 and PB8](fetch-revives-purged-file.md) added four to a promotion: the origin, the search, the renewal, and a pin that the write used to imply.
The other site's fetch for the same create grew too. Before that fix, the slowest create of 8 runs already took 3.8 s.

| Attempt | Result |
| --- | --- |
| Search for a file of one chunk after it was read, and write it once (`db066bba`) | Three queries fewer, and 1 of 36 runs failed, against 0 of 8 before. Undone: it showed no gain, and a write that stalls after the search could store a purged file. |
| Reuse the origin and the pin | 3 of 32 runs failed. |
| Count a finished fetch as progress | Not built, because a node could be silent for over 4 s. Since [PD3](large-files-silence-writes.md) it would send interim responses, so this is left to try. |

In the slowest traces the file is evicted after the request has found it to exist. Also not tried: skipping the read of this site's hot tier after the pin has found no copy.
