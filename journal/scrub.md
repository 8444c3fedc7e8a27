# Scrub

## Problem

Damage was found only by reading, and most legal records are never read again. Repair compares indexes, so three rotten copies, or three
missing packs, look healthy to it.

## Order

Pack order reads sequentially, but it needs a second path for streamed files, its cursor is invalidated by compaction, and it cannot see an
index entry whose record is gone. Key order has none of these problems, and its cursor is one key in the index checkpoint. It costs one
seek per file, which is acceptable at 400 KB per file. Only key order was built.

A missing pack would take up to 30 days to notice that way, so the log packs' lengths are checked separately, 1,024 every 5 s. Finding
the files of a missing pack reads the whole index, paced. An index by pack would avoid that, but would double the index writes of every
upload for a rare event.

## Rate

One rule covers both ends: the store's size over 30 days, at least 512 KiB/s, at most one pass in 20 s. A file counts 8 KiB extra, so
small files cannot take much CPU. `BenchmarkScrubAndCandidates`, files in the page cache, machine shared with other builds:

| Files | Per file | At the minimum rate |
| --- | --- | --- |
| 4 KiB | 15 to 24 µs | 43 files/s: 0.6 to 1.0 ms of CPU per second |
| 400 KiB | 350 to 450 µs | 1.25 files/s: 0.4 to 0.6 ms per second |

The last column is computed. An empty node only wakes every 5 s. With the scrub and compaction running, 80 idle, empty nodes used 5.5 ms of
CPU per node and second in total.

## Repair

A copy must not leave the index while its node still answers "absent" with authority, so each check runs inside the same guard as a
request's read, and compaction, which has no guard, never discards a file. The guard also notes the file. A second later the node asks its
site for an intact copy, and fetches from the peer site if there is none. Doing this for every damaged read, not only for the scrub's,
matters: a download during a link cut discards all three copies, after which the scrub has nothing left to find.

In a six-node cluster, bytes flipped on all three replicas of a site were repaired after 4.5 s without any request, and a removed and a
truncated pack after 3.9 s. Both times depend on the phase of the schedule, up to 20 s and 5 s.

## Not done

The scrub reads through the page cache, so it does not check the disk for a file that is cached.

A tester, a model, noted that the rate was fixed at the start of a pass, so a store that grew could take far over 30 days. It is now computed
every minute (`TestScrubRateIsUpdatedDuringAPass`).
