# Every feature through every interface

## Problem

Signing, bulk sends and 400 KB files had benchmarks, all through the Go client. A slow path in another feature, or one that only
the client or the command line has, would not have shown.

## Method

```sh
go test -run '^$' -bench . -benchtime 3x ./test/timing
```

Each benchmark starts a local cluster with 3 nodes per site and a round trip of 30 ms, and sends one request at a time to site a.
Content is new in every iteration. Preparation is not timed. The whole run takes about four minutes and 14 GiB of disk.

| Interface | What is timed |
| --- | --- |
| HTTP | `net/http` to one node, with an encoded body and a known hash. The response is discarded; paging decodes only the cursor. |
| Client | The call, to a random node, with encoding, decoding and the hash of an upload or download. |
| CLI | The whole process. It reads and hashes its input files, and syncs its output files. Its upload is `send`, which also creates an envelope. |

The largest envelope has 100 parties, 500 files of 4 KiB and about 1,870 steps, because views are refused past 1,800.

The machine was a 32-vCPU AMD EPYC VM with a load average of 40 to 115 from other builds, and its host was short of CPU. The benchmarks
had 18 cores. Differences under a third are noise, and figures from different rows are often from different minutes.

## Result

Median in ms of five iterations, or three for downloads, ranges, lists and the feed. Bulk sends show the worse of two, and uploads of 256 MiB one.

| Feature | Size | HTTP | Client | CLI |
| --- | --- | --- | --- | --- |
| Upload | 1 KB | 33 | 33 | 114 |
| | 400 KB | 37 | 37 | 83 |
| | 16 MiB | 154 | 163 | 205 |
| | 256 MiB | 2,460 | 2,744 | 3,027 |
| Download | 1 KB | 0.6 | 1.2 | 32 |
| | 400 KB | 3.4 | 3.3 | 30 |
| | 16 MiB, before the last fix | 19 | 29 | 87 |
| | 256 MiB | 193 | 346 | 600 |
| | 500 files | | | 375 |
| Range | 250 bytes of 1 KB | 0.9 | 1.7 | |
| | 64 KiB of 256 MiB | 2.0 | 1.9 | |
| Create | 1 party, 1 file, on new connections | 105 | 71 | 92 |
| | 100 parties | 42 | 43 | 58 |
| | 100 parties, 500 files | 128 | 127 | 194 |
| | 50 files of 400 KB | 139 | 143 | 213 |
| View | Small envelope | 38 | 39 | 53 |
| | Largest | 37 | 37 | 56 |
| Get | Small | 1.7 | 2.1 | 18 |
| | Largest | 11 | 24 | 66 |
| Purge | Small | 37 | 36 | 58 |
| | 500 files | 39 | 37 | 57 |
| List | 50 of 100,000 | 4.9 | 5.0 | 32 |
| | One inbox | 4.5 | 2.2 | 20 |
| | All 100,000 | 1,248 | 1,591 | 2,006 |
| Feed | 100 events | 6.4 | 3.1 | |
| | All 100,000 | 695 | 793 | 1,237 |
| Bulk send, JSON or (CLI) CSV | 100 rows, on new connections | 227 | 88 | 162 |
| | 100,000 rows | 3,362 | 3,192 | 4,796 |
| `bulk-send --dry-run` | 100; 100,000 rows | | | 21; 812 |
| Export | Small; 500 files; 256 MiB | | | 33; 228; 480 |
| Verify | Small; 500 files; 256 MiB | | | 17; 80; 268 |
| Status | | 33 | 33 | 58 |
| `version` | | | | 15 |

## Gaps that were fixed

| Case | Cause | Change | Before, ms | After, ms |
| --- | --- | --- | --- | --- |
| Client, list of 100,000 | The iterator read the default of 50 items per page: 8 times the time of HTTP | Pages grow to 250, then 1,000 | 17,090 | 2,524 |
| CLI, download of 500 files | One file at a time, with two fsyncs each | 16 at a time | 2,382 | 611, 413 |
| | | And one sync of the directory | 413 | 375 |
| CLI, export of 500 files | One request at a time | Prefetch 16 files of up to 1 MiB | 442 | 228 |
| CLI, list of 100,000 | No request while it printed | Prefetch a page | 3,622 | 3,100 |
| CLI, feed of 100,000 | The same | The same | 2,038 | 1,525 |
| Client, download of 256 MiB | Receiving and hashing in turn | Hash in the background | 416 | 346 |
| CLI, download of 256 MiB | The same, and then an fsync of everything | And start writeback every 8 MiB | 888 | 600 |
| CLI, export of 256 MiB | The same | The same | 749 | 480 |

The list and feed pairs are single iterations on a busier machine than the table above. The gains from the directory's sync and from
prefetching a list are within the noise. I expected the client's download to reach the 270 ms that hashing alone takes
(see `verify`); it got half of the way, and the cause of the rest was not examined.

## Gaps that remain

- **New connections.** The first writes with a file on a new cluster take 70 to 115 ms instead of 37. That fits two further round trips for
  opening a connection between a pair of nodes, but was not traced.
- **The CLI starts in 15 ms**, which is most of every small read. The one program contains the server, and its initialization is spread
  over many packages.
- **A bulk send from CSV** takes 1.5 s more than from JSON, of which 0.8 s is the validation that must precede the first row. Its profile is flat.
- **An upload of 256 MiB** takes 2.5 s for six copies on one disk, which is 650 MB/s of writes.
- **`purge` with several envelopes** takes a round trip for each. It stays sequential, because it must stop at the first failure.
