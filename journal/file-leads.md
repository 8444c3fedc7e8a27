# Two leads about files that are no wrong answers

Both are from the [independent tests](independent-tests.md), and were repeated on processes.

**Lost files were readable after a restart.** With five small files damaged in the packs of all six nodes, `files_lost` was 5. After a kill and start of site a, four answered 200.
The test had left `commit.log` intact, which holds recent small files and is replayed at a start, so that is the likely source. No running node reads files from it.
From the code, `files_lost` also counts a file whose only copy is on a replaced node that is down. That count is what blocks the removal of the node.

**A site that restarts while the file channel is held answers `starting`.** It does so only for the shards in which the other site has written meanwhile, and the other site serves their envelopes.
A restarted shard is confirmed once it has mirrored that site's log (`requiredMirrorPosition`), and that backlog does not arrive during the hold. The status names the wait as `shard_in_doubt`, and it ends with the hold.
An upload of 8 MiB then gets its 503 after 5.8 s. The 2 s before its timeout of 3.8 s were not traced.
