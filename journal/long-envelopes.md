# Long and large envelopes

A replica cached an envelope as all its encoded steps, 540 KB for 1,500 plain views, in 5 MB per shard. Beyond a few of those, each view read the whole history
again on six replicas, and a page of a list or the feed ended after one envelope. A maximal envelope has 90 MB, and its read was one message on the
connection that signers use.

| Option | Verdict |
| --- | --- |
| A stored summary row, and a row per request id | Constant cost even when cold. But it adds two writes to every step on six replicas, and a format that merges, voids and seeding must maintain. Not built. |
| A larger cache | Only moves the limit, and no size holds 90 MB envelopes. |
| Evicted histories stay in a compact form, at 32 bytes per view | Chosen. No stored byte changes. A repeat of an old view reads one row. |

A large record is read in pages of 512 KiB, which the API node paces and checks against the hash chain. It reserves the memory after the first page, and
streams the JSON. It still holds all pages, because every file must be checked before the status line.

From `scripts/measure-neighbors`, 2 x 3 nodes, three alternating pairs of 5595122 with and without 8f828be. The side without it also lacked that commit's
pacing, which does not bind at 12 shards. The first four rows have 30 envelopes of 1,500 steps of 1 KB on 6 cores, and the others 10 cores.

| Figure, ms | Before | After |
| --- | --- | --- |
| CPU per view while they grow | 1.44, 1.27, 1.21 | 0.64, 0.64, 0.70 |
| List, p50 | 33, 43, 36 | 3.2, 3.0, 3.6 |
| Feed, p50 | 10.2, 9.6, 9.4 | 2.6, 3.2, 3.1 |
| Other signers' p99 beside 64 viewers | 295, 292, 240 | 58, 56, 49 |
| Other signers' p99 beside one reader of 85 MB (50 to 67 without) | 1,789, 361, 367 | 50, 53, 50 |
| That read, longest | 3,717, 2,044, 1,513 | 1,093, 1,256, 1,096 |

It costs up to 64 MiB more per node. The first use after a restart, a purge and a merge still read the whole history once.

## A crash that the simulation missed

Omitted details are a nil pointer, so that a caller that needs them panics and cannot compute a wrong answer. I checked the callers of the cache, but not
those of the page reader, which the merge also used. The simulation passed, and `serafin check` crashed in the comparison of a merge. Only `getHistory` and
`readWithoutCaching` now promise complete steps. Two seeds of the check, and the merge tests, then passed with a cache of 96 KiB per node.
