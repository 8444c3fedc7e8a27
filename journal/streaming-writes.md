# One streaming path for written files

Hedged writes are [removed](removed-features.md).

## Problem

A file of up to 1 MiB was received whole at each of three hops before it moved on, on the connection and the thread that also carry
small messages. Larger files had a second implementation, and an upload's buffer grew through four sizes. With 400 KB files on 2 x 10
machines, an action took 85 ms at p50. A relay that only moves the same bytes took 67 to 70.

## Roofline

On those machines, idle: a round trip inside a site takes 2.9 ms, 400 KB reach one node in 4.6 ms and three in 9.1, and a node sends about 170 MB/s.

| | Calculation | Result |
| --- | --- | --- |
| Bytes | From the client, across the link, and to six replicas | 8 transfers, 3.2 MB; 6 with three nodes per site |
| Hops | The link's round trip (30), the body (5), the local copies after it (7), and four round trips inside a site: client, leader and two commits (12) | 54 ms |
| Cycles, one machine | Estimated per file: five TLS transfers at 0.5 ms, two hashes at 0.23, six disk writes at 0.4. An action has 0.57 files, 0.72 downloads at 0.5 ms, and 2 ms for its record. | 5.4 ms per action |

## Design

- A file is a sequence of segments: 128 KiB within its first MiB, and 256 KiB after that. Every stage is a `transfer.Sink`. The client's
  bytes are read into a pooled buffer to which all destinations hold references. Only the commit waits for the hash.
- A file of one segment is one message per hop. Up to 32 KiB it stays on the event loop; all others use connections with their own goroutines.
- Within the first MiB nothing is acknowledged and nothing blocks, so a node forwards a segment on the goroutine that read it. The sender keeps
  these bytes for substitutes, and a replica keeps them for its group commit.
- Beyond it, a writer waits only for the two fastest replicas. The third may lag by 24 MiB, and is then left to repair. Each stream may always have
  one segment in flight, so none starves, and a slow client holds no share of a window.
- A write that takes three times the median goes to a substitute, or to a second partner, within 3% of the bytes.
- The messages are those of `05315de`. Before cluster version 2 a segment has 1 MiB, which is all the code that an upgrade needs.
- From 16 KiB, the API node announces the file to the shard's leader at the other site, whose lookup then waits at the replicas before the step arrives.
  A leader that forwards an action starts its own lookup at once.

## Real machines

2 x 10 machines of 4 cores, `serafin bench --workload random`, 750 actions/s. Commit 6de3aa7 selects the variants with `SERAFIN_VARIANT`; the
runs used the same switches on ebe7f9e and 6007cff. The hosts drifted by 20 ms within the first series, so its figure is the p50 of actions with a
file minus that of views. There are only two runs of each, and differences under 4 ms mean little.

| On ebe7f9e: 64 KiB segments, three connections to the partner in turn | ms | Kept |
| --- | --- | --- |
| As it was | 45, 31 | |
| No streaming (1 MiB segments) | 45, 35 | |
| 128 KiB segments | 35, 31 | Yes |
| One connection to the partner | 36, 27 | Yes, except [under loss](packet-loss.md) |
| Across the link straight to a replica | 41, 32; the gate's p99 rose from 56 and 39 to 80 and 58 | |
| The third copy after the quorum | 51, 42 | |
| Reno instead of BBR on the link | 41, 31 | |

| On 6007cff | p50 / p99 | Gate, p50 |
| --- | --- | --- |
| As it was (kept) | 73.5 / 140, 71.0 / 128 | 0.7, 0.7 |
| Without announcements and early lookups | 81.2 / 162, 86.2 / 209 | 4.6, 5.2 |
| `SO_PRIORITY` for all but files | 77.8 / 154, 75.1 / 122 | 1.2, 0.8 |
| Reno inside the sites | 75.8 / 183, 75.2 / 211 | 0.7, 0.9 |
| `05315de`, one run | 84.7 / 214 | |
| The relay, one run with four generators | 67 to 70 / 107 to 116 | |

The p50 is within 1.1 times the relay's. **The p99 is not below the relay's.** Views, which carry no file, have a p99 of 81 ms, and no single stage makes the rest:
at p99 the body takes 17 to 24 ms, the local copies 35, the commit 23 and the gate 35 to 39.

## One machine

Three nodes per site, a quiet machine, alternating runs of 5 s. Cells are p50 / p99 of actions with a file, and CPU per action, in ms.

| | Before (a134b83) | Streaming alone (dee119c) |
| --- | --- | --- |
| 400 KB, 600/s | 60.2 / 82, 43.6 / 57, 43.8 / 52 | 41.4 / 75, 40.7 / 48, 42.8 / 58 |
| CPU | 14.2, 8.7, 9.1 | 9.8, 9.2, 10.2 |
| 4 KiB, 3,000/s | 38.0 / 43.8, 38.3 / 43.8, 39.6 / 47.7 | 39.2 / 46.0, 39.1 / 46.5, 39.3 / 45.7 |
| CPU | 2.03, 2.09, 2.24 | 2.15, 2.09, 2.15 |

| Segment size on ebe7f9e, runs of 3 s | 64 KiB | 128 KiB | 1 MiB |
| --- | --- | --- | --- |
| p50 | 76.6, 43.0, 42.3 | 43.7, 42.1, 41.5 | 45.1, 42.0, 41.1 |
| CPU | 18.1, 10.4, 10.3 | 10.8, 10.2, 9.8 | 10.4, 9.6, 9.1 |

The first run on a new machine was slow in both series. **The goals of 42 ms at p99 and 5 ms of CPU are missed.** Streaming costs 0.4 to 0.7 ms of CPU,
and gains nothing where a hop takes no time. A profile on a shared machine has 38% system calls, 11% AES, 6% SHA-256 and 6% `memmove`.
Small files lost about 1 ms, presumably to the gate's lookup, since they no longer [travel to the gate's node](file-lookups.md). On a shared machine, an upload of
2 MiB went from 93 and 97 ms to 63 and 56, and one of 25 MiB from 250 to 220. The window of 4 MiB per round trip limits larger ones.

Not measured alone: hedging, read-ahead below TLS, the third lookup at the gate, and the early pins of a request's other files.

## Wrong guesses, and what was not built

- I expected fewer copies to halve the CPU time. They are a small part of it.
- I expected streaming to save two hops of 5 ms. It saved 0 to 4 ms, because the API node's four copies share its 170 MB/s. The gate's lookup,
  which had seemed free on one machine, was worth more.
- I expected several connections to be faster than one. BBR paces each by its own past rate: 1,030, 480 and 350 Mbit/s for the three.
- Striping one file over four idle connections took 35 instead of 41 ms. Under load the single connection is paced faster than the body arrives, so it was not built.
- Submitting the step before the local copies are durable would save up to 11 ms at the home, but the file reaches the other site no sooner.
- The second multipart parser is gone. `mime/multipart` costs a 4 KiB request about 15 µs and 32 allocations more (shared machine), under 1% of an action.
