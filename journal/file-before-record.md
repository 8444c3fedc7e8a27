# File before record, or both at once

**Problem.** A `two_site` receipt needs the file and the step at the other site.

- *File first:* wait until the other site has confirmed the file, then submit the step. The gate never waits, so a file cannot delay other envelopes.
- *Both at once:* submit the step when the file is durable here. The other site's gate holds the shard's log until the file has arrived.

Commit ca07131 is *file first* for every size, and 9c52def removes it. *Both at once* above 1 MiB is the same code without the wait in
`coordinator.StageFile`.

The variants alternated every 250 ms in one cluster (500 ms in the last row), as in [file-lookups.md](file-lookups.md): 3 nodes per site, 30 ms round
trip, one run of 8 to 16 s per row, on a shared machine. Cells are p50 / p90 in ms, measured in the server from the start of the file. The larger
sizes have too few samples for a p99.

| File size | Actions/s | Samples | Action with a file: file first | Both at once | `view`: file first | Both at once |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB | 2,000 | 4,200 | 75 / 82 | 44 / 53 | 40 / 45 | 40 / 47 |
| 400 KiB | 200 | 370 | 101 / 121 | 69 / 98 | 49 / 62 | 51 / 69 |
| 1 MiB | 100 | 180 | 111 / 131 | 73 / 96 | 50 / 61 | 48 / 57 |
| 1.1 MB | 100 | 190 | 103 / 129 | 70 / 100 | 39 / 47 | 38 / 46 |
| 4 MiB | 40 | 60 | 134 / 170 | 99 / 135 | 39 / 47 | 38 / 47 |
| 4 MiB, link of 700 Mbit/s | 30 | 110 | 206 / 324 | 172 / 327 | 63 / 113 | 61 / 136 |

Up to 1.1 MB, CPU per action was equal within 2%.

**Choice.** Both at once up to `shard.MaxGatedSize`, 1 MiB, and file first above.

- *File first* costs one round trip, 31 to 38 ms, at every size. For a small file that is 70% more.
- The cost of *both at once* falls on the other envelopes of the shard. It is small on a fast link, and appeared only in the p90 of `view` on the
  limited one. It is bounded by the file's transfer time: by calculation 70 ms for 1 MiB at 120 Mbit/s, but 18 s for 256 MiB.

Wrong guess: I expected the gate to hurt visibly at 4 MiB. On a link without a limit it does not, so a higher threshold would gain 35 ms there.
The threshold stays, because it has to suit the slowest link, and a client that sends several MiB hardly notices 35 ms.

## A higher threshold on a fast route

In `signed`, 8% of the originals exceed 1 MiB, so their second round trip was the p99. Since 17a9a79 a file of up to 4 MiB crosses beside its step if the
latest stream over 1 MiB to the same node, at most 10 s ago, was confirmed within 30 ms beyond the round trip. The estimate for small files does not suffice:
it is 0 for a route of 4 MB/s that carries only signatures, and for one without samples.

| `signed` at 600/s on an idle machine, three alternating runs of 3 s, ms | Before | After |
| --- | --- | --- |
| Action with a file, p99 | 85, 94, 100 | 53, 65, 55 |
| Its p50 | 38.2, 38.4, 39.3 | 38.4, 40.5, 39.8 |
| `view`, p99 | 38, 38, 43 | 38, 41, 40 |
| Action with a file, p99 at 2,400/s, past saturation | 188, 125, 213 | 192, 367, 237 |

The host was short of CPU in the second run after. If a link slows down suddenly, the files sent before the first slow confirmation can block their
shards four times as long as before.
