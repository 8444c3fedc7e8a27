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
