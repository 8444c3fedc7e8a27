# Usage and quotas

## Problem

A tenant's bytes are those of its distinct files, but the envelopes that list one file are spread over all shards. The figure may lag by a minute,
must fall with a purge, and must not depend on whether a file is hot or archived. Nothing may scan all envelopes, or put a shared counter on the signing path.

## Options

Only the last was built. The costs of the others are calculated.

| Option | Defect |
| --- | --- |
| A sum per shard of the listed sizes | A bulk send counts its document 50,000 times. |
| The same, for a file's first reference in the shard | It still counts up to 256 times, and every replica seeks in the reference index for every file. |
| A sum in the pack stores, which hold each file once | It falls at an eviction, and only a cleanup round after a purge. |
| Totals from the audit of references | They lag by a day, and the index has no sizes. |
| Each shard reports references to a shard that owns the file | Exact. But 1,500 files/s over 256 × 256 pairs make about one more Raft commit per file, and a seeding or merge of either shard leaves the two in disagreement. |
| **A priority sample** | An estimate for large tenants |

## The sample

A file's rank is a uniform number from its hash, divided by its size. Each shard has a row (tenant, rank, envelope) per listed file, which is written without a read.
A file has the same rank in every shard, so the union of the shards' lowest ranks has each file once. If no shard has more files than were asked for, the sum is exact.
Otherwise each file below the lowest omitted rank counts with the larger of its size and the inverse of that rank. A purge deletes rows, and the next ranks move up.
The hash is seeded with the cluster's id, so that a tenant cannot choose files that are never sampled.

`TestSumUsageCountsSharedFilesOnce` has 200,000 log-normal files, of which a tenth is in every shard:

| Shards | Files per shard in the sample | Error, three seeds | Bound of the standard error |
| --- | --- | --- | --- |
| 12 | 4,096 | -0.27%, -0.50%, -0.11% | 0.66% |
| 256 | 512 | -0.31%, +0.29%, -0.63% | 1.46% |

On a local cluster, one file of 100,000 bytes and a bulk send of 50,000 rows from one of 7,000 gave 107,000.

The envelope count is an exact row per tenant and shard. Only a create or a purge writes it, from a cached value.
Data from before cluster version 5 is added by Raft commands of 128 steps. Rank rows can be written twice; the count changes only for envelopes behind the cursor.

## Cost

`serafin bench --rate 3000 --duration 12s` on `serafin dev`, on an AMD EPYC with 32 cores, four alternating runs each. `298d5e3a` has the rows, but not yet the quota check.

| | `1ae8217f` | `298d5e3a` |
| --- | --- | --- |
| CPU seconds of the cluster and the load generator | 186.4, 177.4, 180.0, 176.8 | 180.7, 180.4, 181.2, 174.3 |
| p99 of a signature at the server, ms | 56.6, 49.9, 49.4, 44.3 | 53.0, 50.2, 46.8, 42.0 |

The median CPU time is 1.1% higher, which is inside the range of either.

## Enforcement

If every node measured every tenant, 40 nodes would make 10,240 calls per tenant and interval. One node per site does, and the others ask it, which makes 296.
A tenant without a quota costs each node that serves it one call per 20 s. `tenant set` notifies all nodes, so that interval does not delay a new quota.
The meter reads 64 files per shard, and the full sample only within five standard errors of the quota.

The API node does not refuse a create itself, because a repeat must get its receipt. It marks the operation, and the shard refuses only an unknown key.

Unreferenced uploads are in no shard. Nodes report them to the meter, which looks up their references only once they would exceed the allowance.
With one allowance, the files of refused creates would use it up and block signers, so the files of actions have their own.
At first only new files counted. A tenant could then have kept a day's allowance by uploading it again, and added another each day.
