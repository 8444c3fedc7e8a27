# Timeouts and early refusals

The mechanisms here are those of `net/http`. [HTTP server](http-server.md) replaced them and kept the rules.

## Problem

A request with no progress must get 503 within 4 s, while slow transfers go on for any length of time. The `ReadTimeout` and
`WriteTimeout` of `net/http` limit total duration, so they cannot express that.

## Decision

One progress timer per request, at 3.8 s, and a socket deadline that each body read renews. A stalled upload got its 503 after
3.802 s on loopback.

Waiting for the client to read is kept out of that timer and has its own limit of 60 s. The kernel wakes a blocked writer only after
much of the socket buffer has drained, so a steady, slow reader looks stalled for a long time. This was reasoned, not measured.

## Refusing a request whose body is unread

Python's `http.client` sends its whole body before it reads. With a 65 MiB bulk send, which is refused on its `Content-Length`:

| Option | Result |
| --- | --- |
| Leave the body to `net/http` | `BrokenPipeError` on the first attempt; the client never sees the 413 |
| Full duplex: send the response, then discard the body for up to 3.8 s | 413 in 3 of 3 attempts |

The second is in use. It also keeps the connection reusable after a 429. Its cost is that a refused upload still uses its bandwidth.

Three traps showed up in the source of `net/http`:

- Without full duplex it discards up to 256 KiB of an unread body before the response, with no deadline. A stalled client would hang
  its own 401.
- With full duplex it can reuse a connection after that discard has failed, and would parse the rest of the body as a request. The
  handler aborts the connection in that case.
- After the body ends it starts a background read. A read deadline set after that point would cancel the request.

## Admission

Budgets are atomic counters that refuse at once; a queue would spend the 4 s. JSON, bulk sends and file buffers have separate
budgets, so that large transfers cannot take the memory that signing needs. The capacities are estimates and have not been tuned
under load. There is no fairness between tenants.
