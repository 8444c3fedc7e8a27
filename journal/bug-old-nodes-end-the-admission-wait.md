# TU1: nodes that ran `05315de` ended a restored machine's wait for a silent node

**Found by** an independent tester of the fixes of [TS1 and TS2](bug-old-copies-vote-at-version-1.md), a model, on `18f7f50`.

**How it showed.** Site a had five nodes and one shard, and a4 and a5 still ran `05315de`. a2 missed 60 completions. a1 was restored whole, and started while a3, site b and the witness were down.
All 60 envelopes went backwards and were sealed again, in 3 of 3 runs.

**Cause.** An admitted majority ends the wait, because one of its nodes would have objected. But `05315de` sees only the counters of nodes in its Raft groups, and a4 and a5 shared none with a1.

**Fix.** While a node of the site is silent, only upgraded nodes count towards that majority.

**Test.** `TestNodesWithoutCountersFormNoMajorityBesideASilentNode` fails without that rule. The tester's script passed twice: 503 until the return of a3, and then 60 correct reads.

**Cost.** At version 1, an upgraded node that reboots beside a dead node waits until most of its site is upgraded.
