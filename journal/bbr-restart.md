# Restarting BBR on idle connections

## Problem

BBR estimates bandwidth as delivered bytes per round trip. A connection that carries one 400 KB file at a time can never show more than one file per round trip.
In its startup phase BBR paces at 2.9 times its window, so that does no harm. After three busy rounds without growth it leaves that phase, and paces at the estimate.

On one of 2 x 10 [loaded machines](version-5-on-separate-machines.md), connections in the startup were paced at 960 to 1,200 Mbit/s. Those past it had 150 to 280, or 12 to 22 ms per file.
The machine can send a file in 2.4 ms.

## Options

2 x 10 machines, 750 actions/s of `random` with a [routing client](file-routing.md), on 69a5631c. Cells are the means of single runs in ms. The hosts drift by about as much as the options differ.

| | Local copies | Commit | Gate | Confirmation | p50 / p99 of the first run |
| --- | --- | --- | --- | --- | --- |
| BBR as it is | 33, 31, 19 | 14, 10, 9 | 3.1, 3.3, 4.5 | 49, 44, 40 | 105 / 198 |
| Reno on every socket | 20, 24 | 10, 10 | 3.0, 2.4 | 42, 46 | |
| **BBR, restarted every second** | 23, 21, 17 | 11, 8, 7 | 1.8, 2.9, 1.4 | 44, 40, 39 | 82 / 163 |

Not tried:

- `SO_RCVBUF` and `SO_SNDBUF` end the kernel's tuning, and without privilege they are capped by `rmem_max` and `wmem_max`.
- `TCP_NOTSENT_LOWAT` shortens the queue inside one connection, but files and small messages have separate ones.

## Design

Before a write of 16 KiB or more, at most once a second, a connection that uses BBR selects Reno and then BBR again. That needs no privilege where BBR is the default.
Other algorithms are left alone.

Unlike the measured variant, the restart applies only while the connection has no unsent bytes and at most two unacknowledged packets. So a connection that a slow link
keeps busy retains its estimate. The cost is a burst of one congestion window at up to three times the last rate. Its effect on a link with shallow buffers was not measured.
