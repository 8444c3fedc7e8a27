# Files of 400 KiB under saturation

**Problem.** The goal is 80% of the disk's bandwidth over all six copies. On real machines, 3,000 actions/s with such files had a p99 of 2.1 s.

All runs are `serafin bench files` with 1,200 to 2,000 files and 256 requests in flight, against 3 nodes per site on one disk. The machine was
shared and its host short of CPU, so the rates are about half of those on a quiet machine. They predate the event loop. `dd bs=4M oflag=direct
conv=fsync` wrote 0.71 to 1.3 GB/s right after the runs.

## The tail was an unfair wait

A node has at most 16 MiB of writes pending at its partner. Further uploads polled, with a pause that grew with their wait, so new uploads
overtook old ones until those failed after 2 s. Now they wait in arrival order, and the first is woken when a write ends.

| | Upload MB/s | p99 ms | Slowest ms | `overloaded` answers per run |
| --- | --- | --- | --- | --- |
| Polling, six runs | 150 to 174 | 1,117 to 1,600 | 2,501 to 3,010 | 0 to 5 |
| In order, four runs | 168, 158, 233, 248 | 762, 955, 704, 682 | 825, 1,011, 760, 790 | 0 |

Six times the upload rate was 126 to 155% of `dd`'s rate in the five buffered runs that have one, so the disk is the limit here. The 2.1 s on real
machines is close to that 2 s limit, but was not measured again. Lookups now also use the request channel, where they do not queue behind file
bodies. That change was not measured alone.

One later pair of runs compared the build with the event loop and these changes against commit 17d4e36: 273 against 202 MB/s, a p99 of 950 against
1,415 ms, and downloads of 4.9 against 4.3 GB/s. `dd` wrote 1.1 GB/s.

## Direct writes

In a profile, 41% of the nodes' CPU was the `pwrite` of the packs, nearly all of it the kernel clearing new pages for the cache. Commit be6b431
writes batches of 2 MiB and more with `O_DIRECT`, and e67fd09 removes that. Four alternating runs:

| | Upload MB/s | Download MB/s | CPU ms per file, upload and download |
| --- | --- | --- | --- |
| Page cache | 168, 158, 233, 248 | 3,894, 4,000, 3,221, 3,429 | 21.0, 20.8, 14.9, 13.7 |
| Direct | 131, 218, 125, 139 | 1,572, 2,160, 1,514, 1,718 | 15.7, 12.1, 17.0, 15.9 |

**Choice.** The page cache. Direct writes lost three of four upload runs and halved the downloads, and every record read checks the envelope's
newest files, which would then come from the disk. Wrong guess: that the 41% is a steady cost. Buffered runs varied from 14 to 21 ms per file,
probably with how much of the memory the hypervisor had to supply first.

## Copies

All of `memmove` was 5% of the buffered profile, and 9% of the direct one, beside 14% for AES-GCM and 6% for SHA-256. The growth of the upload
buffer copies 144 KiB per file, against 400 KiB in each of the roughly thirty other copies, so it stays.

## Second attempt: direct writes and reads

`pwrite` was again 27 to 37% of a node's CPU at 600 actions/s. Alone on the shared machine, two runs each, in ms of CPU per 400 KiB:

| | Write and sync | Read |
| --- | --- | --- |
| Page cache | 0.41, 0.49 | 0.04 |
| With `fallocate` | 0.43, 0.39 | 0.04, 0.05 |
| Evicting all but the last 16 MiB, so that pages are reused | 0.44, 0.52 | 0.34, 0.39 |
| Direct | 0.17, 0.21 | 0.06, 0.08 |

An action writes 3.6 copies and reads about 2.4, so direct I/O promised 0.8 ms per action. Commit 29924c5 writes every batch from 128 KiB directly, and reads a
record directly until its fifth read. Commit 6144935 removes that. `scripts/measure-files` on an idle 32-core VM, three alternating runs:

| | Create and sign at 600/s, p50 | p99 | CPU ms per action | Upload MB/s | Download MB/s |
| --- | --- | --- | --- | --- | --- |
| Page cache | 41.0, 41.2, 41.6 | 52, 49, 53 | 10.0, 10.1, 10.1 | 435, 227, 217 | 8,312, 7,797, 7,375 |
| Direct writes | 43.7, 42.7, 44.2 | 54, 54, 63 | 10.2, 10.6, 10.5 | 221, 215, 369 | 3,511, 3,188, 3,236 |
| Direct writes and reads | 45.0, 45.9, 45.5 | 59, 60, 63 | 10.2, 10.2, 10.4 | 219, 206, 211 | 3,303, 3,177, 3,156 |

The first row is that commit with direct I/O off, which lacks the early writeback; the writer that stays uploaded 149, 221 and 229 MB/s. Six copies of 225 MB/s are
1.35 GB/s, and `dd` wrote 1.4 to 2.6 GB/s after these runs. So 90% of the disk holds only against `dd`'s slower runs.

**Choice.** The page cache, again. Wrong guess, again: that the share of `pwrite` is steady. The first run on the new VM took 16.2 ms per action with a p99 of 98 ms,
and the same program then 10.3 and 10.1 ms with 51 and 50 ms. Two profiles of the same writer gave `pwrite` 37% and 7%. That fits memory which the hypervisor must first supply.

**The targets of 5 ms and a p99 of 42 ms are missed.** A view, which has no file, already has a p99 of 41 ms. The profile with 7% is flat: socket calls 19%, the whole pack writer 12%,
Raft and its state machine 9%, the scheduler 8%, AES-GCM 7%, SHA-256 6%, all copies 6%, downloads 4%, file checks 2%. The packs' staging copy is 0.3%, so it stays.
Overlapping a write with the previous sync was not built: it saves no CPU.
