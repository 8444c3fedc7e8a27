# One write-ahead log per node

## Problem

An action with a file waits for three syncs in series. Each node synced two files, Pebble's log and the active pack, and a
Pebble commit passes through two more goroutines. Syncs and memtable inserts were a fifth of a node's CPU. A step wrote about eleven
rows per replica, at 4.5 µs each, mostly cache misses in a skiplist of 64 MiB.

A C program that overwrites 8 KiB and syncs in a loop, on the shared virtual disk; p50/p99 and CPU per sync:

| Writers | Buffered, `fdatasync` | `O_DIRECT`, `fdatasync` | `O_DIRECT` and `O_DSYNC` |
| --- | --- | --- | --- |
| 1 | 0.22/1.2 ms, 104 µs | 0.17/1.3, 67 | 0.15/0.5, 60 |
| 6 | 0.73/3.3, 137 | 0.51/2.6, 95 | 0.42/1.7, 77 |
| 12 | 1.03/4.2, 171 | 0.94/3.8, 147 | 0.72/2.5, 108 |

So one direct log per node should take 0.4 ms instead of 1.0.

## Design

The log is only a fast front. Pebble and the packs remain the source of truth and keep their formats.

- A Raft group commit is logged as its encoded Pebble batch, with a number that the batch also stores. Replay skips what Pebble has.
- A pack batch is written to the pack without a sync, and logged as pack, offset and bytes. Replay writes the bytes again, before the
  pack's own recovery, which did not change.
- After each MiB, or after a second, both stores sync and the space is reused. Large batches skip the log.
- Pebble gets its writes later, sorted and without overwritten keys. A row that is inserted and deleted within one batch, as most rows of
  the log between the sites are, never reaches it. A read first commits the pending writes that it overlaps.

Wrapping the file system so that every sync goes to a shared file would have been invisible to both stores. But each has one sync
outstanding, so they would alternate instead of sharing, and the goroutine hand-offs would stay.

## Results

3,000 actions/s on a quiet host, one run each, with the [event loop](event-loop.md). Commit b48a521 has the variants. Times are p50/p99 in ms.

| Variant | Action with a file | Raft commit | File write | CPU per action |
| --- | --- | --- | --- | --- |
| As built | 37.6/43.7 | 1.3/3.4 | 0.9/3.2 | 1.85 ms |
| Blocking writes on a goroutine instead of Linux AIO | 39.1/45.9 | 1.9/4.1 | 1.4/3.4 | 2.14 |
| Packs sync by themselves (without their former padding) | 39.6/46.8 | 1.6/4.1 | 1.5/3.5 | 2.04 |

A sync takes 0.4/1.4 ms, and a node makes 1,450 per second. AIO moves the flush to a kernel thread, which the process is not charged for; the
whole machine used 7.6 cores with it and 8.0 without, so about half of that gain is real. `io_uring` was not tried, because container runtimes
block it by default. Deferred Pebble writes took memtable inserts from 6.2% of a profile of 2.3 cores to 1.3% of 0.9 cores, together
with the [shard's changes](shard-cpu.md).

### The group commit window

The least time between the starts of two syncs (commit 4202cc5), two runs:

| Window | Action with a file | CPU per action | Disk writes per second |
| --- | --- | --- | --- |
| None (kept) | 40.3/47.6, 39.0/46.5 | 2.24, 2.04 ms | 15,800, 17,800 |
| 1 ms | 42.4/56.0, 41.7/47.8 | 2.18, 2.04 | 10,100, 10,600 |
| 2 ms | 47.8/55.3, 47.5/55.2 | 2.02, 1.97 | 6,700, 6,800 |

I expected a third of the syncs to save a tenth of the CPU. With AIO a sync is no longer where the CPU goes. At 12,000 actions/s the
host was too busy to tell the three apart.

### Checkpoint size

| Log per checkpoint | p99 of an action with a file, by machine |
| --- | --- |
| 128 KiB | 46.5 |
| 256 KiB | 42.7; 45.2, 44.1 |
| 1 MiB (kept) | 48.2, 43.7; 44.2; 43.0 to 46.4 |
| 32 MiB | 55.1 |

A large checkpoint occupies the disk for 13 ms. Below 1 MiB the differences are noise, and the CPU cost rises by 5 to 10%.

### Which batches use the log

Logged files are written twice. At 18,000 actions/s a limit of 16 KiB gave 71/99 ms and 128 KiB 150/427; at 22,000, 32 KiB gave 89/239 and
128 KiB 728/2,089. At 12,000 there was no difference. The limit is 64 KiB, between them, and was not measured by itself: a direct sync is
slower, so its next batch is larger, and a low limit would keep a node on that path.

## Bugs on the way

- **A promoted voter was forgotten.** The commit index is not stored, and an applied membership change used to become durable by chance,
  with the next sync. With deferred writes, `TestAnotherNodeCanFailAfterRepair` lost it in a power failure, and the two survivors waited
  for the old voters forever. Applying a membership change now syncs.
- **One queue of deferred writes for the node** would have made a bulk send's 35 MB delay every group and every checkpoint. Each group
  now has its own, and only the log's writes are shared.
- **`io_getevents` reports a pending signal as an error** even with no timeout, which would have stopped the node. A review found it.
