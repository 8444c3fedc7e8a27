# Padding new write-ahead logs

## Problem

An action waits for two Raft commits in series. On ext4 an `fdatasync` that extends a file also commits the file system's
journal: 0.47 ms against 0.18 ms for an overwrite with one writer, and 1.46 against 1.00 ms with twelve. `fallocate` does
not help (0.42 ms), because the first write to an extent still changes metadata. Pebble avoids this by recycling its logs,
but with a 64 MiB memtable the first recycled log appears only after 128 MiB of writes, again after each restart.

## Change

A file system wrapper writes 256 KiB of zeros after each write that extends a new log, as the pack store does.

Three alternating pairs on one 32-vCPU machine, a fresh cluster each; p50/p99 in ms of an action with a file. In the third
pair the host was short of CPU.

| Rate | Without | With |
| --- | --- | --- |
| 3,000/s | 40.1/47.0, 41.2/50.5, 42.5/55.5 | 37.5/41.8, 39.0/46.0, 44.3/58.7 |
| 10,000/s | 60.8/112, 56.8/123, 97.6/237 | 55.6/87.6, 57.6/91.1, 62.0/115 |

CPU per action did not change. The gain applies only until logs are recycled; from then on both variants overwrite.
It costs one extra write of each byte of the first logs. A smaller memtable would recycle sooner, and was not tried.

## Later

The [shared write-ahead log](write-ahead-log.md) took Pebble's syncs off the path of an action, and the padding was removed.
