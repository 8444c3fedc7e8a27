# CU4: downloads of an owed file stopped the catch-up

**Found by** an independent tester of the catch-up, a model.

**Symptom.** Three clients downloaded an owed file of 20 MB at 20 Mbit/s. All 26 attempts were aborted, and the site was not `in_sync` after 45 s.
Likewise, 24 readers of an owed record of 12 MB got 503 on all 216 attempts.

**Cause.** Each request read its own chunks or pages across the link, ahead of the transfer that would have stored them, and discarded them at its timeout.

**Fix.** A download beyond the first MiB waits for the node's fetch before it sends a byte, and answers 503 `file_unavailable` after 3 s. It reads from the peer site
only if the fetch has failed. A shard's leader forwards one read per page at a time. The first page chooses the version, so its readers share only
a call that is sent after their arrival. Later pages are checked against the hash chain, so their readers share the call in flight.

**Rerun.** `requests_during_catch_up.py --clients 9`: all complete, none aborted, `in_sync` after 29 s. With `--kind record`: 24 of 24 succeed at once, `in_sync` after 19 s instead of 40 s.

**Cost.** A single download of a missing large file no longer streams during the fetch. A forwarded read can wait for one earlier read of its envelope.
Fetches are still not merged across nodes, so a file crosses once for each node that is asked for it.

**The file counted twice.** After 60 s without a settled owed record, the comparison of files took the catch-up for stalled and owed the file again, which doubled
`files_owed` and `bytes_owed`. Any file that needs over a minute caused that. The chunks that the backlog pulls now count as progress.
A catch-up that pulls no chunk for a minute still gets a comparison, and its files are then counted twice until they arrive.

**Tests.** `TestComparisonWaitsWhileLargeOwedFileAdvances`, `TestDownloadOfMissingLargeFileSendsNoByteBeforeItsFetchEnds`, `TestReadersOfOwedRecordShareItsPages`.
