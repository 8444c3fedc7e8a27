# How many bulk rows are in flight

A bulk send and the signers share each shard's single thread, so signers wait behind the rows in flight. Three alternating
pairs on one 32-vCPU machine, 3 nodes per site and 12 shards (`scripts/measure-bulk`):

| Rows in flight | 50,000 rows, alone | Signers' p99 at 3,000 actions/s meanwhile |
| --- | --- | --- |
| 48 batches of 128 (commit f6ef9d1) | 1.25, 0.97, 0.93 s | 305, 179, 176 ms |
| 3 batches of 64 per shard (chosen) | 1.34, 1.29, 1.33 s | 96, 79, 99 ms |

I expected the smaller window to cost no throughput, since the shards apply only about 55,000 rows/s. It costs 30%: a batch
takes about 58 ms from submission to receipt, not the 45 ms that I had assumed. A person waits for each signature and nobody
for a row, so the smaller window stays. The baseline does better on one figure and about as well on the other (0.6 s, 92 to 125 ms):
it inserts a row once, where this store applies it on six replicas with its index rows.
