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

## Second round: a third less, not two thirds

The goal was a third of the CPU time, with the same checks and workload. It was missed: the result is 0.63 to 0.66 of the old time.

The server was a throwaway in-memory one that waits 32 ms per write. Generator and server shared 18 cores, and the machine's
host was short of CPU, increasingly so during the series. Cores at 10,000 actions/s, in three alternating rounds of 1.5 s after 2 s of warm-up:

| Variant | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Before | 3.94 | 4.73 | 5.17 |
| All changes below, 6 threads | 2.48 | 3.11 | 3.32 |
| And a scheduler instead of a goroutine per envelope | 2.89 | 3.09 | 3.33 |

Each change added to the previous ones, one run each. A run that fell behind did less work, so its figure is too low.

| Change | 3,000/s, real cluster | 20,000/s | Lag p50 at 20,000/s |
| --- | --- | --- | --- |
| None | 1.90 | 8.17 | 244 ms, fell behind |
| Own HTTP/1.1 writer and parser, raw system calls, one poll for canceled requests | 1.14 | 7.94 | 225 ms, fell behind |
| Reused goroutines, each with its own context | 1.44 | 8.49 | 118 ms, fell behind |
| Multipart framing by `append`, fewer allocations in the client | 1.29 | 7.35 | 0.08 ms |
| `GOMAXPROCS` of 8 instead of 18 | not run | 5.46 | 0.04 ms |

- **Reused goroutines** again show no gain of their own that exceeds the noise. They stay because they also end the contention for
  the shared context, and the time in stack growth fell from 6% to 3% of the profile.
- **The scheduler** kept envelopes in a heap between their actions, so that 6,000 cold stacks would be neither touched nor scanned.
  I expected 10%. It gained nothing and was not committed.
- **Fewer threads** save wake-ups and cache misses, but a generator that lacks threads adds its queueing to every latency. With 10
  threads it fell behind at 30,000/s in all three runs, while the old one, with 18, kept up in one run of four. With 14 and 18
  the new one fell behind too, with about 3 cores of steal time, so these runs decide nothing. To be safe the rule went from one thread per
  5,000 actions/s to one per 2,500, plus four. That rule gives 8 threads at 10,000/s and was not measured again.

What remains is flat: socket writes 14%, allocation 12%, seals 8%, socket reads 6%, parsing records 7%, hash chains 6%. The writes, the
reads and the signature check alone are a quarter of it. Halving the rest needs a generator with its own record parser and without the
public client, and then a fault run would no longer measure what an application sees.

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

## The client's retries in release 0.3

Network errors, 429, 502, 503 and 504 are retried with the same idempotency key.

- **Order.** A call tries up to two healthy nodes of the preferred site, chosen at random, then the next site. After a 503 that
  the whole site would give, such as `fenced`, it changes site at once.
- **Files.** If a site has four or more URLs, the first attempt of a call with a file goes to the [node that stores it](../docs/api.md#file-placement) and has the fewest such calls running. A URL counts once it has answered any call.
  The client reads the placement in the background, from its fourth such call on. A file that it has moved eight times recently goes to any node. `Options.DisableFileRouting` turns this off.
- **Backoff.** It starts at 20 ms and doubles, with jitter. For the first 3 s it stays under 250 ms, so that a call resumes
  soon after a handoff. After that it grows to `Retry-After`. After a 429 the client waits for one to two times
  `Retry-After`, and up to eight times after repeated failures.
- **Silent nodes.** When a request has moved no bytes for 150 ms, and its node has answered no other request, the client
  sends `GET /readyz` to every node of that site. If the request's node does not answer, the attempt is abandoned: after
  300 ms if half of the site has answered, else after 750 ms, and never before 1 s if the call cannot be retried. If the
  node answers, the client keeps waiting: 10 s without a byte, plus 17 s for each of the first 8 MiB uploaded, which a tunnel
  may have buffered, and 1 s for each further MiB. A call that cannot be retried gets 68 s instead of the 17 s.
- **Slow links.** On Linux over HTTP/1.1, bytes that the kernel is still delivering count as moving, and an attempt gets at least
  four of its connection's round trips. Everywhere, each abandoned attempt doubles the silence that the next one allows, up to 10 s.
- **Memory of failures.** A fenced site, and a node with a network error or a failed probe, is avoided until a probe succeeds.
  After `home_unreachable` or `key_in_doubt`, a call also tries a site that answers its probes as not ready, such as a drained one.
  A 503 also starts a probe, and a node has at most one outstanding. Calls trigger
  those probes in the background, at most four times a second per site; an idle client sends nothing. With `Options.ReadinessInterval`, calls also trigger them while all is well.
  A waiting long poll moves no bytes, so it probes its site about every 400 ms.

With a load balancer as a site's only URL, a probe may reach another node than the request did. A paused node then costs
the 10 s timeout, so list the nodes themselves where you can.

A create or bulk send [tells a site](../docs/api.md#repeating-a-create-at-the-other-site) if an attempt at the other has an unknown outcome, and
never repeats a row that has a result. For a later call with the same key, the client remembers the sites of the last 10,000 failed writes, and the
`single_site` receipts of the last 32 failed bulk sends. That call requests the other rows, and then reads the envelopes of those receipts.
It delivers a receipt again if its envelope exists, creates the row if that was lost, and fails while no site can answer for it.
For this, each `Site` must list the nodes of only one site. A second envelope then needs a site that keeps the create after the other has taken over,
and whose response does not reach the client before the call ends. Either it is cut off from the other site and the witness, or it was paused in a link cut just as it detached or before it had caught up after an earlier outage, or the witness has lost its disk since. If that is worse than waiting, set `Options.StrictRepeats` to `StrictAfterUnknownOutcome`: the call then fails with `key_in_doubt` until the first site answers or is declared destroyed. `StrictAlways` also covers the attempts of an earlier process, so every new key needs both sites.

### Options

| Option | Default | Meaning |
| --- | --- | --- |
| `RetryTimeout` | 30 s | How long a call is retried after its first failure. New bytes of a download, new rows of a bulk send and a long poll that has waited at a ready node restart it. Time in which an upload moves does not count. |
| `DisableRetries` | false | Return the result of the first attempt. |
| `ProbeTimeout` | 600 ms | How long a node may take to answer a probe. Keep it above three round trips, which a new TLS connection needs. |
| `VersionCacheSize` | 10,000 | Envelopes whose version is remembered, least recently used first out. Negative disables it. |
| `Transport` | pooled HTTP/1.1 | Set it for a private certificate authority, or for tracing. Give it timeouts for the dial and the TLS handshake; the default has 5 s and 10 s. |
