# Many long polls

Each page of the feed calls every shard. With 256 shards, 1,024 idle polls put 262,000 calls into the leaders' queues at once, although they shared the
watches. Nearly all polls got 503, and so did nearly all of another tenant's actions.

A tenant's idle consumers all have the same cursor, so equal requests now share one read. A plain read joins only one that has not started, which keeps it
as fresh as its own would be. A long poll joins at any time, because the watches report what the first calls missed. Different requests, and lists, wait for
their tenant's turn. A turn ends after a time limit too, so that a shard without a leader does not block the node's other pages.

`scripts/measure-neighbors`, 2 x 3 nodes on 10 cores, 256 shards, 1,024 clients that connect at the same instant. Without them the p99 was 45 to 67 ms.

| Version | Other signers' p99, ms | Failed polls |
| --- | --- | --- |
| Before | 3,641 and 6,738, with over 90% failed; all failed in the third run | 1,023, 1,024, 1,024 |
| Shared reads, one page at a time (ad875af) | 379, 352, 337; beside the next row 560, 365, 411 | 0 |
| At most 24 calls in flight per node (5595122) | 184, 181, 180 | 0 |

I expected one page at a time to be enough. But 256 calls are a burst that the event loop hands to new goroutines, and in a profile 12% of the CPU went into
growing their stacks.

The signers' p50 does not change, but their p99 still misses 1.5 times the unloaded one. The cause of the remainder was not measured; the generators, which
shared six cores, may be part of it. Polls of 1,024 different tenants were not measured. 64 clients that list in a closed loop at 256 shards still saturate
the leaders (p99 523 ms, one run on a busy machine). One call per node, in place of one per shard, would address both.
