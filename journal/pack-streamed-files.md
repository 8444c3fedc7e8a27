# Pack store: files over one chunk

## Problem

A large upload arrives at the client's pace and may be aborted. In the log, its chunks would be part of every small file's sync, and
an abort would leave dead space until compaction. So each such file gets a pack of its own, and only its commit record goes to the log.
An abort unlinks the pack; after a crash, an empty file in `pending/` identifies it without a scan. The log variant was not built.

A separate file still shares the disk's queue. `BenchmarkSmallPuts/beside_streams` runs six stores at 1,700 small files/s each, and
three streams at full speed. The VM was shared with other builds (load average 12 to 27). Three runs per cell; times in ms.

| Writeback of a stream | Small p50 | Small p99 | Small maximum | Streams, MB/s |
| --- | --- | --- | --- | --- |
| No streams | 0.7 / 0.9 / 1.3 | 2.9 / 3.1 / 7.0 | 10 / 16 / 15 | |
| Only at commit (an earlier series) | 1.0 / 0.8 / 0.7 | 11 / 33 / 3.7 | 329 / 256 / 11 | into the page cache |
| Started per 1 MiB | 4.9 / 5.7 / 5.4 | 11 / 17 / 11 | 19 / 26 / 16 | 1992 / 1859 / 1975 |
| Awaited per 1 MiB | 2.3 / 2.7 / 3.7 | 8.3 / 6.8 / 18 | 22 / 12 / 29 | 1584 / 1603 / 1350 |
| Started per 256 KiB | 2.4 / 2.7 / 2.8 | 5.8 / 12 / 7.7 | 11 / 30 / 13 | 1014 / 965 / 1070 |
| **Awaited per 256 KiB** | 1.8 / 2.3 / 2.2 | 6.9 / 4.8 / 9.0 | 15 / 11 / 40 | 850 / 909 / 796 |
| Awaited per 128 KiB | 1.9 / 1.9 / 2.0 | 5.3 / 8.3 / 8.0 | 12 / 18 / 20 | 579 / 580 / 533 |

The first version started writeback per chunk, on the guess that this was enough. It removed the 300 ms stalls but made every small
sync five times slower. Awaiting 256 KiB costs small files about 1 ms and leaves 280 MB/s per stream. A store allows two such writes at
once, so more streams cannot lengthen the queue; that cap was not measured separately.

## A bug that the crash test found

A repeated upload replaces the old pack, which saves reading it. Replay skips a commit record whose pack is gone, so an older upload time
on the replacement lost the newer time of the replaced copy. Now every record carries the latest upload time.
