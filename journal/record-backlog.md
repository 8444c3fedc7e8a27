# Draining a record backlog beside live traffic

## Problem

A returning site receives records before files. Shipping them at the live window (4 MiB per shard) would fill a
router's whole queue, and every live action crosses that queue once or twice.

All runs: 3 nodes per site, 12 shards, a 40 Mbit/s link, 1,000 live actions/s, a backlog of 48,000 to 80,000 changes,
on a machine with a load average near 60 from other work. Single runs, so only the large differences mean anything.

| Variant | Live p50, all actions | Live p99 | Records drained |
| --- | --- | --- | --- |
| A window per shard, scaled by (base + 12 ms) / round trip | 146 ms (with files) | 2.8 s | not recorded |
| The file backlog's pacer, plus credit for live bytes | 95 to 157 ms | 290 to 690 ms | 7,000/s |
| The same, with the base delay taken from lease probes | 50 to 67 ms | 122 to 171 ms | 4,000/s |

The healthy p99 of all actions, two-request ones included, was about 85 ms.

## What went wrong

- **My own window was a second, worse pacer.** It was replaced by the one for files, which became `internal/pacing`.
- **The base delay was measured inside the queue.** All shards start at the same moment, so each took the others'
  first burst for the length of the route and then defended that queue. The lease probes give the true round trip
  from before the outage.
- **A pacer alone may never catch up.** At its floor it ships less than live traffic appends. Each appended byte
  therefore earns a byte outside the pacer, and the backlog shrinks by at least the floor.
- **The peer's commit time looked like queueing.** The reply now says how long the shipment was held; up to 10 ms of
  that is subtracted. Beyond it, the peer is overloaded and the backlog should yield.
- **A 3.1 s stall** appeared when leadership moved back to a restarted node: calls whose command was in flight got no
  reply and waited for their timeout. A leader now refuses all open calls of the peer when it steps down.

## Forwarded actions during catch-up

The mirror is far behind, so a forwarded action cannot be answered from it, and the home's reply takes two round trips
(forward, express copy, confirmation, reply). The origin now answers when it has committed the express copy that ends in
its own request: one round trip. Not measured by itself.

## Left

The size of shipments and the tolerated hold time have since changed; see backlog-cpu.md.

A create at the returning site takes two round trips until the peer attaches, because without a lease it must first ask
the peer for its idempotency key. A read there costs one round trip, and a second if it must fetch a file. Forwarding the
whole create to the peer would save the first, but an interrupted forward followed by a local create would turn one
request into two envelopes.

A create without an `Idempotency-Key` no longer asks, since no other site can have its random request id. That does not move the
benchmark's p99, whose creates all have keys. For those, two round trips are 2.0 times the healthy latency, and I found no safe way
to one. These were argued, not built:

| Option | Why not |
| --- | --- |
| Append while the lookup is in flight | If the peer has the key, a second envelope exists. No rule voids a single step. |
| Forward the create, and answer 503 if the forward is interrupted | One round trip, and no duplicate. But the envelope is private to the detached site: if that site fails during the catch-up, the site that accepted the create can neither read nor sign it. |
| Send the returning site a Bloom filter of the backlog's keys | It covers the past, and express copies cover later `two_site` creates. It also needs a timed promise to issue no `single_site` receipt, which is a new kind of lease. A create that a list has shown before its express copy arrived could still be duplicated. |

## The pacer mistook a busy host for a full link

With the load average above 120, three catch-up tests drained at 50 kB/s on an idle link. On separate machines, nodes
whose round trip wandered by a few milliseconds stayed at 250 kB/s (see real-machines.md). A round trip alone cannot tell
our own queue from a slow host. The simulated noise below is redrawn every 200 ms; the window's limit is 8,192 KiB.

| Variant | Mean window at 0 to 8 ms of noise | Cost on the eleven simulated links |
| --- | --- | --- |
| A reduction needs 12 samples (kept), and a delay that lasts for a second at the floor is tolerated | 4 KiB | None, but the window wandered just above the floor and the rule never fired |
| Tolerate a delay that three reductions do not shorten | 6,439 KiB | Seven links fail, with up to 73 ms of added p99: each pacer tolerates the queue of the others |
| All pacers pause together, and tolerate the delay that remains (kept) | 6,237 KiB | About 2% of the link; all limits met |

The pause is what the second variant lacked. Pacers that have seen a queue stop for 60 ms at the same multiple of 2.5 s
on the wall clock, so the backlog's queue is empty by construction. Clocks that disagree cost at most 30 ms of queue, never
correctness. The two constants were chosen on these same simulations: periods of 2, 3 and 4 s and pauses of 45 and 75 ms each
missed at least one limit, some narrowly.

## Large shipments only with many shards

Shipments of 8 to 16 KiB were chosen on 40 nodes, where the Raft rounds of 256 shards cost too much CPU. With 12 shards on a link of
120 Mbit/s they made the standard catch-up take 257 s instead of 184: records were 90% done after 94 s, and the slowest shards needed 73 s more.
`scripts/measure-catch-up ./serafin 250000 400000 120 3000` on a machine of its own, one run each:

| Variant | Records | In sync | Live p99 of an action with a file, first and second 20 s |
| --- | --- | --- | --- |
| Large shipments (the host was short of CPU) | 31 s | 60 s | 364, 128 ms |
| Large shipments, 10 ms of tolerated hold time | 48 s | 65 s | 94, 88 |
| **Small shipments** | 21 s | 45 s | 102, 61 |
| Small shipments, 10 ms of hold time | 27 s | 45 s | 94, 59 |
| Small shipments, four times the CPU budget for owed lists | 24 s | 45 s | 96, 56 |

So clusters with up to 64 shards use the small ones again. The threshold between 12 and 256 was not measured.
