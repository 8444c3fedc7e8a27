# Reusing the page cache of older packs

**Problem.** On 2 x 10 new VMs at 750 actions/s of `random`, the buffered `pwrite` of the packs was 24% of a server's CPU: 2 ms per copy of
400 KB, on the one goroutine that commits all files. On a machine that has run for hours it is 4 to 5%. A node that writes 54 MB/s fills
16 GiB with page cache in five minutes, and the hypervisor must supply each page at its first use. A hypervisor that takes free pages back repeats that cost.

**Choice.** Removed, because it showed no gain. Commit bc92631 has it.

## Design

`pack.pageRecycler` evicts older written files with `POSIX_FADV_DONTNEED`, 4 MiB at a time. The next writes reuse those pages.

| Rule | Reason |
| --- | --- |
| Only a write slower than 2 ns per byte permits evictions, of 64 times its length | Where pages are cheap the kernel's cache stays whole, so downloads lose nothing. Elsewhere one write in 65 takes new pages. |
| The newest 256 MiB stay | A signature checks the envelope's earlier files, and downloads follow uploads. |
| A request for an evicted file adds 32 times its length to that, up to 9/8 of the length written since, and 4 GiB in all | The retained length follows the workload. One rare read of an old file costs little. |
| It shrinks by 1/64 of the written bytes | |
| Files under 64 KiB are not tracked | Their cost is per call, not per page. |

**Safety.** Only durable files are evicted, and the kernel never drops a dirty page. Reads and checks are unchanged: they read the pack, and after an
eviction the disk. No format changes.

**Cost.** On a machine with slow writes, the first read of a file beyond the retained length goes to the disk although memory is free. A write that is slow
because its thread was preempted counts too. The two tables take at most about 10 MB.

## Measurements

2 x 10 VMs of 4 cores, `random` at 750 actions/s, one run each. The first row is 69a5631. The others are 821ae38 with the [other changes of the file path](bytes-per-file.md).

| | `pwrite` in the profile | Server cores per node | p50 / p99 ms |
| --- | --- | --- | --- |
| Before | 25% | 1.13 | 105 / 198 |
| With recycling | 4% | 0.90 | 99 / 185 |
| Direct writes with a cache in the process, an unsafe prototype | | 0.92 | 102 / 237 |

The first row was also the first run on these VMs. Later runs of other variants without recycling used 0.91 to 1.00 cores, presumably because they
reused the pages of deleted packs. The second row's profile has no sample in `fadvise`. **So its gain came from the used VM, and that of recycling is not shown.**

One store on a busy shared machine, 6,000 files of 400 KiB, four alternating runs:

| | System CPU per file, µs | Evicted files of 8,000 |
| --- | --- | --- |
| Without recycling | 733, 709, 572, 699 | |
| With it | 753, 500, 624, 761 | 6,255, 1,075, 3,329, 6,922 |

Pages were cheap there, so the evictions gained nothing. The load alone made enough writes slow.

**Wrong guess.** The first version had no bound by the missed file's age. In the unit test's simulation, with each file read 1 GiB later, the retained length went
to its maximum, and 11,404 of 100,000 writes took new pages. With the bound, 5,168 do.
