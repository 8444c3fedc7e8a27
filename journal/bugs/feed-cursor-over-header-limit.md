# DK1: with thousands of shards, a node refuses its own feed cursor

**Found by** an independent tester of the API, a model, from reading the code.

**How it showed.** In a unit test, not on a cluster: with 4,096 shards, 20,000 entries per log and events that are an hour old, a cursor exceeds 64 KiB,
the limit for a request line and its headers.

**Cause.** A cursor has a position and a time for each of a shard's two logs, and the limit was fixed.

**Fix.** The limit is at least 16 KiB plus 80 bytes per shard, which bounds every cursor. Stored cursors stay valid.

**Tests.** `TestLongestFeedCursorIsWithinTheHeaderLimit` fails without the fix. `TestFeedCursorLengthIsBoundedPerShard` checks the bound.

**Cost.** None up to 614 shards. With 4,096, a connection that has sent a long request holds a buffer of 336 KiB instead of 64 KiB, which the connection limit does not count.
