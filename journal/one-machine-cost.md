# The cost of an action on one machine

The workloads of these measurements are [removed](removed-features.md). The last commit with that code is 423ab7f.

**Problem.** At 600 actions/s of 400 KB, the goals are a p99 of 42 ms and about 5 ms of CPU per action. **Both are missed.**

## Roofline

An action of `random` writes 234 KB and downloads 295 KB. The cycles per byte are assumed, as is a clock of 3.5 GHz.

| Work | MB | Cycles per byte | Million cycles |
| --- | --- | --- | --- |
| SHA-256 at each site and for the download | 0.76 | 2 | 1.5 |
| AES-GCM at both ends of five transfers | 2.3 | 0.8 | 1.9 |
| Kernel copies: sockets, six replicas, downloads, checks | 5.6 | 0.5 | 2.8 |
| The record, with perfect batching | | | 1.4 |

That is 2.2 ms. Scaled by the written bytes, it is 1.4 ms for `signed` and 1.0 for `bulk`. But nothing batches at this rate: with 4 KiB files, 600 actions/s already cost
4.0, 4.1 and 4.3 ms, with a p99 of 40. That leaves the bytes 1 ms of the CPU goal, and they need 1.8.

The latency roofline is the round trip, three syncs, the local hops, and six copies at the disk's 1.4 GB/s. The p99 of `signed` is an original of 1.9 MB.
The capacity roofline divides that bandwidth by 1.46, 0.8 and 0.26 MB of disk writes per action.

## Profile

`perf` on all nodes of a busy shared machine, `random`: system calls 43%. Context switches and wake-ups are 18%, `memmove` 8% over seven callers, AES-GCM 7%,
`pwrite` 7%, SHA-256 5% in three equal parts, the checks of files 3%, and the garbage collector 0.5%. I expected the hashes and the checks to be the largest items.

## Changes

Three alternating runs of 3 s on an idle machine. Cells are ms for actions with a file. No action was refused.

| Load | Program | p50 | p99 | CPU |
| --- | --- | --- | --- | --- |
| `random`, 600/s | 05315de | 43.4, 43.8, 44.1 | 53, 54, 54 | 9.0, 8.4, 8.7 |
| | 07a878c | 39.6, 40.7, 42.1 | 47, 49, 54 | 9.3, 9.7, 10.2 |
| | Without the packs' staging copy (d30b4c1, reverted) | 39.9, 41.9, 42.0 | 57, 55, 54 | 9.4, 10.3, 9.6 |
| | And `initialSegmentSize` of 256 KiB (not kept) | 39.7, 43.0, 41.8 | 54, 83, 57 | 9.2, 10.3, 9.7 |
| 4 KiB, 3,000/s | 05315de | 37.2, 38.0, 37.8 | 43, 43, 44 | 1.84, 1.98, 1.90 |
| | 07a878c | 39.5, 40.3, 39.9 | 47, 51, 50 | 2.17, 2.29, 2.33 |
| 4 KiB, 12,000/s | 05315de | 54, 56, 53 | 74, 91, 96 | 1.27, 1.26, 1.24 |
| | 07a878c | 55, 61, 58 | 79, 115, 87 | 1.37, 1.41, 1.41 |

The two variants ran on new clusters, and the other rows of `random` on warm ones, which may explain their p99. Neither saved CPU.
The one gain was to let [large originals cross beside their step](file-before-record.md#a-higher-threshold-on-a-fast-route).

## The regression with small files

It is not fixed. In one counted run on 2 x 6 nodes, lookups of files rose from 1.2 to 2.4 calls per action since 05315de. By the code, they come from
removing the [route to the gate's node and the forwarded pins](file-lookups.md), and from the new check of all files before a seal. The gate now takes 0.9 ms.
Each node also answers about 90 probes and 76 evidence messages per second. The rest is spread: admission 1.2% of the CPU, the inventory and the anchor 1%,
`mime/multipart` 0.5%, and the stages 0.4%.

With 40 nodes per site a leader is rarely a replica, so the two removed paths would save about 1.7 calls per action there. They were only ever measured with three.
