# N46: reads at a returned site made its file catch-up much longer

**Found by** independent testers of the file channel and of request histories, both models.

**Symptom.** With three readers of one envelope, a backlog of 17 s took over 120 s.

**Cause.** Up to 128 fetches shared the link. Each ended after 10 s without a whole chunk, dropped its chunks and began again, while its canceled reads still used the link.

**Fix.** A fetch waits for as long as its connection receives bytes, and a node fetches four large files at a time. A canceled read keeps its slot until the reply.
Nodes fetch an envelope's files in random order, so each finds most of them at its own site. First chunks no longer share the connection of small writes.
The backlog stops copying a large file that a fetch has delivered. A queued pull of the backlog renews its prepared reply, which expired after 30 s.

**Rerun.** `large-file-fetches-restart.py` passes after 40 s, and with `--creates` after 53 s. In that run another tenant's actions still got 503, which is N51.
`reads_starve_file_catch_up.py` passes after 102 s.

**Cost.** Large files wait in arrival order, whatever their tenant. The backlog makes one lookup inside the site per MiB of a large file.
Fetches are not merged across nodes, so a file can cross more than once: the tester measured 21 s and 83 to 97 s without readers.

**Tests.** `TestFetchKeepsItsChunksWhileQueuedBehindOtherReads`, `TestQueuedFlightTimesOutOnlyWithoutWaiter`, `TestBacklogStopsCopyingFileThatWasFetched`, `TestQueuedPullRenewsItsExport`.
