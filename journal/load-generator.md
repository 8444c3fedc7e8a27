# The load generator and the client under it

All figures are from one 32-vCPU AMD EPYC VM that other builds were using at the same time (the load average is given
where it matters). CPU figures repeat to about 10%; lag figures mostly show the other builds.

## Problem

The generator must drive 30,000 actions/s, which is 75,000 requests/s with the reads, on the machine that also runs the
cluster, and must check every answer. Its CPU time is taken from the servers, and its delays count as their latency.

## One client for applications and for load

The generator calls the public client, so requests, retries and verification exist once, and a fault run measures the
waits that an application would see. Only the `http.RoundTripper` differs.

To measure the generator alone it ran against the tests' in-memory store in another process, with 32 ms added to each
write. That store itself took 9 to 14 cores at 30,000 actions/s. Each run measured 2 s.

Generator cores; three alternating runs at 15,000 actions/s, pinned to 8 cores, load average 10 to 30:

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `http.Transport`, GOGC=400 | 6.08 | 5.27 (fell behind) | 6.15 (fell behind) |
| Direct transport, GOGC=400 (chosen) | 4.63 | 4.67 | 4.60 |
| Direct transport, GOGC=100 | 4.90 | 3.91 (fell behind) | 4.47 |
| Direct transport and reused goroutines, GOGC=400 | 4.25 | 4.76 | 4.81 |

Not pinned, one run each, load average 3 to 8:

| Variant | 3,000/s: cores | 30,000/s: cores | 30,000/s: lag p50 / p99, ms |
| --- | --- | --- | --- |
| `http.Transport`, GOGC=100 | 3.28 | 13.15 | 462 / 741 |
| Direct transport, GOGC=100 | 2.52 | 12.74 | 0.13 / 56 |
| Direct transport, GOGC=800, profiler on | 2.35 | 11.40 | 0.05 / 32 |

- **Direct transport: kept.** `http.Transport` hands each request to a writer and a reader goroutine, and did not keep
  up with 30,000 actions/s. The direct one calls `Request.Write` and `ReadResponse` on the caller's goroutine.
- **GOGC=400: kept, on weak evidence.** In three comparisons at 30,000/s it saved over a core twice (12.74 to 11.40
  with GOGC=800; 12.98 to 11.53) and lost once (11.32 to 12.06, in a run that fell behind). At 15,000/s nothing showed.
- **Reused goroutines: removed.** The profile showed 5% in stack growth and 3.5% in contexts with a shared parent, so a
  pool with one context per goroutine looked like 8%. It gained nothing measurable: 11.53 and 12.06 cores against 11.70
  and 11.13 at 30,000/s, and the table above.
- **Fewer threads.** `GOMAXPROCS=4` cut 3,000/s to 1.82 cores (GOGC=400), from the 2.35 above. With 8, 30,000/s fell behind (lag p50 245 ms).
- **fasthttp: not measured.** A dependency of its current release was not available from the module proxy. Behind a
  `RoundTripper` it could replace only header formatting and parsing, about 8% of the profile.

The wrong guess was that checking would dominate. At 30,000/s the profile is flat: system calls 17%, scheduler 12%,
allocation 11%, JSON decoding 8%, seals 6.5%, hash chains 5%. The best lag at that rate was a p99 of 8 ms, with both
processes on a busy machine, so a p99 measured at 30,000/s from one copy there carries that much of the generator.

## Telling a paused node from a slow one

A site's death may cost a client 3 s at most, and a paused node accepts connections and says nothing. A fixed attempt
timeout of 1 s would meet that, but would cancel for ever an upload that needs 2 s to reach the other site, and would add
retries to an overloaded cluster. The client instead probes after 400 ms without a byte and gives up only on a node that
also ignores the probe for 600 ms. It probes the whole site at once; otherwise a paused site costs 1 s per node tried.
This was reasoned and then tested (five paused nodes cost one attempt), not compared by measurement. In one
run on the local cluster (1,000 actions/s, load average about 40), pausing site a for 3 s failed no action, and the
longest wait was 1.23 s.

## What the checks found first

The baseline is a comparison system, outside this repository, that serves the core of the [API](../docs/api.md) from
PostgreSQL and a blob store. The first run against it reported 5,779 wrong answers. It shows every unfinished party as `pending`,
where the API says `waiting` before the party's turn and `copied` for a cc. The check stayed. The workload's two signers
now have equal order, for which `pending` is right, so both systems get the same requests.

Hot views take seconds on the baseline (p99 4.3 to 4.4 s at 3,000 actions/s, with some 503s), and at 5% of the actions they
set the p99 of any total that includes them. The headline total therefore leaves them out, and they have their own row.
