# N51: creates that name a large file stop all tenants' signing

**Found by** the independent testers of the file channel and of the record channel, both models.

**How it showed.** Creates named a document of 60 MiB that the peer lacked. Another tenant's actions stalled for 36 s.

**Cause.** A shard sent a referenced file first only if its own peer group owed files. An upload is owed by one shard, and a file that cleanup has deleted at one site by none.

**Fix.** If the files that a request names without carrying them total over 1 MiB, the home asks the peer to hold them before it appends. It omits files that the
shard references already while nothing is owed, and those confirmed within 10 s.

**Test.** `TestFileThatCannotCrossDelaysOnlyItsEnvelope` fails without the fix. Both scripts pass: the longest stall was 0.9 s, and no view failed.

**Cost.** The first such request for a file takes one more round trip in each shard.
