# HTTP server

## Problem

An action brings 2.5 requests. In a profile of one node at 12,000 actions/s, the connection goroutines of `net/http` had 26% of the
CPU. `net/http` starts and aborts a background read for each request, and the API added a progress timer, a second timer per
download, three or four socket deadlines, and header maps. The goal was a third of the cost, about 40 µs per request with the kernel.

All figures are from a 32-vCPU virtual machine that was shared with other builds and tests (load average 40 to 70), so only the
runs within one table can be compared.

## Options

`go test ./internal/httpserver -bench Servers -cpu 1`: a 4 KiB request over loopback to a trivial handler. The time includes the
client's two system calls. Three alternating runs.

| Server | µs per request | Allocations |
| --- | --- | --- |
| `net/http` | 28.4; 42.7; 45.3 | 32 |
| `fasthttp.Server` | 18.0; 24.6; 24.9 | 1 |
| **Own connection loop around the header parser of `fasthttp`** | 24.0; 25.2; 26.6 | 2 |

`fasthttp.Server` is as fast or slightly faster, but its source (1.80) shows that it cannot keep the documented behavior:

- It reads the first 8 KiB of a body before it calls the handler. A stalled small body would not get the handler's 503, and a 429
  would wait for the body.
- It decides on `Expect: 100-continue` before the handler, so authentication and admission would have to exist twice.
- A streamed response runs after the handler has returned, through a goroutine and a pipe, under one write deadline. Budgets and
  the progress timeout would have to outlive the handler.
- The header limit is the size of the read buffer, which would be 64 KiB for each connection.

So the library parses heads and trailers, `httputil` decodes chunks, and `internal/httpserver` has the loop and writes responses.
Handlers use the interface `Exchange`, which `net/http` implements for HTTP/2. The benchmark keeps all three servers.

| Cost | Replacement |
| --- | --- |
| Background read | Only long polls and operator routes watch for a disconnect. Other requests end within the progress timeout or fail to write. |
| Progress timer | A pooled watchdog restarts its timer only when it has fired. `progress.Report` is one atomic store. |
| Socket deadlines | Set only before a real read or write, and only if the current one is off by more than 1/128 of the timeout. |
| `ServeMux` | A scan of patterns with one wildcard. An unclean path gets 404 instead of a redirect. |
| Response | Head and body, up to 32 KiB, in one pooled buffer and one write. |
| `mime/multipart` | Bodies up to 32 KiB in the usual form are split in place. The library gets all others, and a fuzz test compares the two. |

## What each change gained

`go test ./internal/api -bench Request -cpu 1`: the whole API on a fake store, over loopback. µs per request in three alternating
runs, then allocations. About 24 µs of each figure is the trivial exchange above.

| Request | `net/http` | New server, watchdog and buffers (6f629c0) |
| --- | --- | --- |
| View | 45.0; 46.6; 48.9 (49) | 26.3; 27.3; 31.0 (10) |
| Read | 42.9; 43.9; 45.3 (43) | 26.8; 28.3; 32.2 (9) |
| Download, 4 KiB | 54.7; 54.9; 56.3 (51) | 24.7; 26.4; 28.8 (10) |
| Multipart create, 4 KiB | 77.2; 80.8; 81.8 (111) | 52.9; 60.7; 69.1 (72) |

The first table gives the server's part of that. The watchdog and the buffers were not measured apart. Splitting multipart bodies
in place (0edd75e), alone: 41.9; 62.3; 66.7 µs (72) became 31.4; 33.2; 39.3 µs (31).

In a cluster, `perf` on one node for 2 s, in µs per request on the connection goroutines. One run each; the later build also had
other changes, which affect the column "Store". At 12,000 actions/s the cluster was saturated. Thread wake-ups are not included.

| Actions/s | Version | HTTP, API and coordinator | Socket calls | Store | Total, with GC assists |
| --- | --- | --- | --- | --- | --- |
| 5,000 | before | 122 | 50 | 57 | 230 |
| 5,000 | after | 61 | 36 | 50 | 147 |
| 12,000 | before | 68 | 34 | 31 | 137 |
| 12,000 | after | 39 | 27 | 34 | 106 |

## Why not a third

I expected the benchmark's ratio in the cluster. But code that takes about 5 µs in a loop takes 40 to 60 µs there, presumably
because a core sees a request only every millisecond or so and finds code and data cold. The remaining profile is flat: the header
parser has 6 µs, the `select` in `callLeader` 2.4, and nothing else over 1.6. The socket calls alone are most of the 40 µs.

Three more changes, attributed by `perf` at 6,000 actions/s in one pair of runs. Unchanged code was 8% cheaper in the second run.

| Change | µs before | µs after | Kept |
| --- | --- | --- | --- |
| One pooled header parser instead of one per connection, to keep it in cache | 7.7 | 6.4 | No: too near the noise for 40 more lines |
| One allocation for a shard call and its result | 4.2 | 3.7 | No |
| Token cache under a shared lock, and no copy of the previous token | 3.2 | 2.3 | Yes: it is also less code |

A further large gain needs batches: reading and answering many connections in one pass on one thread. That has not been built.

## Traps

- The chunk decoder of `httputil` fills the caller's buffer before it returns, so a slow client with large chunks looked stalled.
  A read is now limited to the bytes that have arrived.
- `fasthttp` ignores `Transfer-Encoding: identity`, which `net/http` refuses. The server refuses it itself.
