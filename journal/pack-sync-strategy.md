# Pack store: how a batch reaches the disk

## Problem

Every action with a file waits for a pack sync, and six stores and six Raft logs share one virtual disk (ext4 without a journal, write-back
cache). A sync after an append also writes file metadata, which is a second disk round trip in series.

All figures are from a 32-core VM that other builds used at the same time (load average 9 for the first experiment, 12 to 87 later).
Medians repeat; p99 values often do not. Cells show three alternating runs. Times are in ms, counted from the intended start.

## Experiment without the store

A throwaway program ran six group-commit writers with Poisson arrivals for 1.5 s, beside six stand-ins for Raft logs (500-byte writes at
3,000/s into a recycled file). "Cores" is the CPU use of all twelve.

### 3.2 KB files, 1,700/s per store

| Strategy | p50 | p99 | Raft log p99 | Cores |
| --- | --- | --- | --- | --- |
| Plain append | 4.83 / 2.17 / 2.43 | 14.58 / 5.10 / 14.05 | 10.66 / 3.33 / 10.68 | 1.60 / 2.25 / 2.02 |
| `fallocate`, size kept | 2.61 / 2.08 / 1.97 | 7.73 / 4.48 / 4.28 | 5.98 / 2.94 / 3.00 | 2.18 / 2.29 / 2.25 |
| `fallocate`, size extended | 2.01 / 1.96 / 2.01 | 12.52 / 4.30 / 3.78 | 9.34 / 2.95 / 2.53 | 2.27 / 2.30 / 2.28 |
| Append, batches aligned to 4 KiB | 2.73 / 1.79 / 1.56 | 7.04 / 3.99 / 4.00 | 4.92 / 2.55 / 2.53 | 2.21 / 2.37 / 2.37 |
| 256 KiB of zeros after an extending batch | 1.34 / 1.10 / 1.02 | 5.72 / 3.90 / 3.25 | 5.36 / 3.62 / 2.89 | 2.06 / 2.15 / 2.17 |
| 1 MiB of zeros after an extending batch | 1.23 / 0.93 / 0.99 | 6.53 / 3.22 / 3.71 | 6.60 / 2.77 / 3.32 | 2.14 / 2.29 / 2.26 |
| Zeros written by a background thread | 1.58 / 1.10 / 1.05 | 7.74 / 3.45 / 3.25 | 5.49 / 3.03 / 2.88 | 2.62 / 2.78 / 2.80 |
| Overwrite of a recycled file (lower bound) | 1.48 / 0.97 / 0.91 | 7.36 / 2.99 / 2.00 | 7.27 / 3.04 / 1.97 | 1.89 / 2.20 / 2.27 |
| `O_DIRECT` append | 2.49 / 2.06 / 1.84 | 6.96 / 5.10 / 4.47 | 5.81 / 4.27 / 3.46 | 2.11 / 2.28 / 2.24 |
| `O_DIRECT`, `fallocate` | 3.14 / 1.84 / 1.75 | 19.74 / 4.41 / 3.48 | 16.59 / 3.21 / 2.62 | 1.70 / 2.26 / 2.30 |
| `O_DIRECT`, 256 KiB of zeros | 1.17 / 0.94 / 0.96 | 12.13 / 2.45 / 2.45 | 9.80 / 2.38 / 2.21 | 1.88 / 2.15 / 2.09 |
| `O_DIRECT`, background zeros | 1.08 / 0.92 / 0.78 | 3.47 / 2.85 / 2.40 | 3.13 / 2.85 / 2.27 | 2.52 / 2.57 / 2.36 |
| Append, 1 ms commit window | 2.37 / 1.90 / 1.60 | 7.93 / 4.89 / 3.02 | 5.21 / 3.47 / 1.99 | 2.27 / 2.39 / 2.12 |
| 256 KiB of zeros, 1 ms window | 1.76 / 1.18 / 1.06 | 5.96 / 2.82 / 2.27 | 5.85 / 2.25 / 1.51 | 2.08 / 2.10 / 1.93 |
| `fallocate`, 1 ms window | 2.58 / 2.11 / 1.41 | 6.80 / 4.34 / 2.35 | 4.92 / 3.01 / 1.46 | 2.16 / 2.29 / 2.20 |

### 3.2 KB files, 17,000/s per store

| Strategy | p50 | p99 | Raft log p99 | Cores |
| --- | --- | --- | --- | --- |
| Plain append | 3.51 / 2.36 / 1.76 | 11.33 / 4.81 / 3.16 | 9.07 / 3.37 / 2.04 | 2.27 / 2.57 / 2.42 |
| `fallocate`, size kept | 2.66 / 2.55 / 2.11 | 7.62 / 5.47 / 3.37 | 4.84 / 3.52 / 2.23 | 2.28 / 2.40 / 2.22 |
| `fallocate`, size extended | 2.38 / 3.17 / 1.98 | 4.97 / 7.57 / 3.19 | 3.27 / 5.36 / 2.06 | 2.42 / 2.32 / 2.19 |
| Append, batches aligned to 4 KiB | 2.08 / 2.59 / 1.82 | 5.11 / 6.93 / 2.98 | 4.02 / 4.65 / 1.72 | 2.47 / 2.41 / 2.28 |
| 256 KiB of zeros after an extending batch | 1.80 / 2.10 / 1.40 | 4.25 / 6.01 / 2.93 | 3.11 / 4.62 / 2.13 | 2.37 / 2.41 / 2.15 |
| 1 MiB of zeros after an extending batch | 1.65 / 2.24 / 1.22 | 7.02 / 7.45 / 3.74 | 3.86 / 6.27 / 2.56 | 2.55 / 2.18 / 2.23 |
| Zeros written by a background thread | 1.73 / 2.64 / 2.05 | 9.37 / 10.52 / 10.70 | 4.43 / 6.20 / 7.03 | 3.75 / 4.15 / 3.33 |
| Overwrite of a recycled file (lower bound) | 1.40 / 1.44 / 1.30 | 3.13 / 3.72 / 3.98 | 2.66 / 3.54 / 3.46 | 2.36 / 2.35 / 2.02 |
| `O_DIRECT` append | 2.12 / 2.12 / 1.97 | 5.16 / 4.98 / 4.63 | 3.95 / 3.85 / 4.14 | 2.13 / 2.13 / 1.91 |
| `O_DIRECT`, `fallocate` | 2.64 / 1.90 / 1.83 | 5.95 / 4.41 / 3.65 | 4.26 / 3.25 / 2.69 | 2.00 / 2.13 / 1.88 |
| `O_DIRECT`, 256 KiB of zeros | 1.78 / 1.71 / 1.66 | 4.78 / 4.17 / 3.69 | 4.01 / 3.64 / 2.99 | 1.99 / 1.94 / 1.78 |
| `O_DIRECT`, background zeros | 2.11 / 1.73 / 1.47 | 6.17 / 6.13 / 4.79 | 5.48 / 5.21 / 3.86 | 2.14 / 2.25 / 2.20 |
| Append, 1 ms commit window | 2.30 / 2.41 / 2.18 | 4.30 / 5.26 / 4.46 | 2.86 / 3.99 / 2.61 | 2.51 / 2.52 / 2.46 |
| 256 KiB of zeros, 1 ms window | 1.76 / 2.22 / 2.01 | 3.73 / 5.62 / 5.88 | 2.72 / 4.91 / 4.92 | 2.30 / 2.39 / 2.29 |
| `fallocate`, 1 ms window | 2.17 / 3.02 / 2.55 | 3.73 / 7.81 / 5.03 | 2.38 / 5.40 / 3.29 | 2.31 / 2.43 / 2.33 |

### 400 KB files, saturated

| Strategy | MB/s | Raft log p99 | Cores |
| --- | --- | --- | --- |
| Plain append | 1183 / 1078 / 1018 | 10.94 / 18.28 / 16.84 | 5.23 / 4.89 / 5.10 |
| `fallocate`, size kept | 1465 / 1543 / 1644 | 11.34 / 12.39 / 10.48 | 4.21 / 3.69 / 4.42 |
| `fallocate`, size extended | 1692 / 1859 / 2081 | 11.38 / 13.26 / 10.52 | 4.09 / 3.43 / 3.31 |
| 256 KiB of zeros after an extending batch | 1730 / 1843 / 2177 | 12.31 / 17.78 / 10.34 | 3.59 / 2.72 / 2.99 |
| `O_DIRECT` append | 1598 / 1861 / 1495 | 30.76 / 27.96 / 32.44 | 0.86 / 0.84 / 0.85 |
| `O_DIRECT`, `fallocate` | 1719 / 1407 / 1369 | 27.58 / 33.33 / 32.82 | 0.89 / 0.75 / 0.75 |

### 400 KB files, 100/s per store

| Strategy | p50 | p99 | Raft log p99 | Cores |
| --- | --- | --- | --- | --- |
| Plain append | 1.86 / 2.01 / 2.01 | 15.22 / 4.55 / 4.21 | 5.34 / 3.00 / 2.37 | 1.74 / 1.82 / 1.77 |
| `fallocate`, size extended | 2.05 / 1.88 / 1.96 | 5.34 / 4.16 / 5.31 | 3.80 / 2.46 / 2.51 | 1.78 / 1.82 / 1.76 |
| `O_DIRECT` append | 1.63 / 1.55 / 1.63 | 11.99 / 4.07 / 4.31 | 4.77 / 2.79 / 2.84 | 1.62 / 1.53 / 1.48 |
| `O_DIRECT`, `fallocate` | 1.85 / 1.67 / 1.64 | 4.48 / 4.17 / 4.09 | 2.97 / 2.83 / 2.94 | 1.58 / 1.56 / 1.49 |

## Decision

Buffered writes, with 256 KiB of zeros after each batch of up to 128 KiB that extends the file. No `fallocate`, no `O_DIRECT`, no window.

- Zeros halve the median at 1,700/s and come close to the lower bound. They write small files twice, so large batches skip them.
- `fallocate` gains little for small files, presumably because an unwritten extent still needs a metadata write when it is first filled.
- Background zeroing costs 0.4 to 1.8 more cores and has a worse p99 at 17,000/s.
- `O_DIRECT` with zeros is as fast and saves CPU on large files. But `Verify` of a new file would then read the disk, and at saturation it
  raised the Raft logs' p99 from 11 to 18 ms to 28 to 32 ms.
- A 1 ms window adds to the median and saves almost no CPU: a sync already takes about that long, so batches form anyway. At 1,700/s its
  p99 was lower in two of three runs, so it is worth another try with the whole system on a quiet machine.

## In the store

`go test -run XXX -bench 'SmallPuts|400KB' -benchtime 1x ./internal/pack`: six stores, 2 to 4 KiB files, 3 s, one change per row.

| Variant | Rate per store | p50 | p99 | CPU µs per Put |
| --- | --- | --- | --- | --- |
| As built | 1,700/s | 0.78 / 0.97 / 0.70 | 3.9 / 6.3 / 3.0 | 160 / 156 / 167 |
| No zeros | 1,700/s | 1.87 / 1.89 / 1.25 | 9.0 / 8.6 / 4.7 | 168 / 155 / 203 |
| `stat` instead of `statx` without timestamps, to detect an unlinked pack | 1,700/s | 0.99 / 1.05 / 0.77 | 5.5 / 5.6 / 1.8 | 160 / 144 / 180 |
| As built | 20,000/s | 1.76 / 2.69 / 1.45 | 9.9 / 33.7 / 4.8 | 21 / 20 / 23 |
| No zeros | 20,000/s | 2.22 / 4.57 / 1.91 | 11.6 / 29.6 / 4.5 | 22 / 19 / 24 |

CPU includes the load generator. It is nearly the same per second at both rates, so it is mostly paid per sync, not per file.
Three later runs at load average up to 87 gave a p99 of 3.0 / 5.8 / 8.9 at 1,700/s and 15 / 97 / 48 at 20,000/s.

| 400 KB files, MB/s | Six stores | One store |
| --- | --- | --- |
| As built: writeback starts after each MiB of a batch | 1220 / 1933 / 2425 | 1034 / 1036 / 955 |
| Writeback only at the sync | 1409 / 1996 / 2562 | 880 / 815 / 787 |
| `fallocate` of the whole pack | 1463 / 2129 / 2065 | |
| `dd bs=4M oflag=direct` | | 1000 / 916 / 1300 |

Early writeback gains about 20% for one store and costs 3 to 13% for six. It stays, since a real machine has one store.

Wrong guess: the first experiment suggested that `fallocate` nearly doubles large-file throughput. In the store it made no consistent
difference. Plain append always ran first in that experiment, so the order may explain it.

## Later

Batches of up to 64 KiB now become durable through the [shared write-ahead log](write-ahead-log.md), which replaced the zeros.
