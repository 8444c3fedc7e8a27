# Z5: a replay could read its first records from the page cache

**Found by** a model that read the code. The eviction was reproduced; the loss was not.

**Cause.** After a failed sync, Linux keeps the unwritten pages and marks them clean. So a replay evicts the pack's pages before it reads them. It did so from the
checkpoint's offset, but the kernel skips a folio that the range covers only partly, and a folio has up to 2 MiB. The scrub aligned its range; the replay did not.

**Fix.** `evictCachedPages` aligns every range itself.

**Other places checked, by reading.** The stall probe and the scrub of a streamed pack evict whole files. `commit.log` uses direct writes where the file system has them, and a start applies
its records, syncs their targets and replaces it. Pebble rewrites its log and manifest at a start, and no manifest names a table whose sync has failed.

**Test.** `TestReplayFromAnUnalignedOffsetReadsTheDisk` counts the blocks that a replay reads. It failed 3 of 3 runs without the fix, with none read, and passed 20 of 20 with it.
