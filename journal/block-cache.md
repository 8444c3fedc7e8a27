# The memtables had taken the whole block cache

## Problem

Filling a cluster of 3 nodes per site with 3 million envelopes did not finish in 300 s, in three runs. Each batch of
250,000 took longer than the last. In a node's profile 38% was in `DB.Get`, the check that a new envelope does not exist
yet, and most of that in reading Bloom filters and index blocks from the file system again.

Pebble reserves each memtable's size in the block cache. Two memtables of 64 MiB left nothing of 128 MiB. No test with
fewer than a few hundred thousand envelopes flushes a memtable, so none had shown it.

## Change

The cache is 512 MiB, which it fills only on demand. Seconds for four consecutive `serafin bench fill --envelopes 250000`,
one run each on one 32-vCPU machine (the first had 100,000 envelopes more at its start):

| Cache | 1 | 2 | 3 | 4 | Server CPU per envelope, last batch |
| --- | --- | --- | --- | --- | --- |
| 128 MiB | 8.3 | 9.5 | 13.2 | 13.2 | 1.25 ms |
| 512 MiB | 4.2 | 4.9 | 5.3 | 5.5 | 0.55 ms |

At 10 bits per key, the filters outgrow this cache at some tens of millions of envelopes per node. The size should
become a setting before then.
