# TU1, TY1: nodes without its counters ended a restored machine's wait for a silent node

**Found by** an independent tester of the fixes of [TS1 and TS2](old-copies-vote-at-version-1.md), a model, on `18f7f50`. Another found TY1 on `104365f`.

**How it showed.** Site a had five nodes and one shard, and a4 and a5 still ran `05315de`. a2 missed 60 completions. a1 was restored whole, and started while a3, site b and the witness were down.
All 60 envelopes went backwards and were sealed again, in 3 of 3 runs.

**Cause.** An admitted majority ended the wait, because one of its nodes would have objected. But `05315de` sees only the counters of nodes in its Raft groups, and a4 and a5 shared none with a1.

**What failed (TY1).** Counting only upgraded nodes. If a4 and a5 were upgraded while a1 waited, they still lacked its counters, and the second seals returned in 2 of 2 runs.

**Fix.** A majority ends the wait only if no node of the site is silent.

**Test.** `TestNodesWithoutCountersFormNoMajorityBesideASilentNode` fails with either earlier rule. The script of TY1, which extends that of TU1, passed twice: 503 until the return of a3, and then 60 correct reads.

**Cost.** At version 1, an upgraded node that reboots beside a dead node waits for that node, `site recover` or the end of the upgrade.
