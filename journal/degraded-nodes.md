# Degraded nodes

The verdicts on slow nodes, but not that on a lost route, are [removed](removed-features.md). The last commit with that code is 423ab7f.

## The problem

An action touches about eight machines, and waited for the slowest. On `05315de`, one of 20 VMs capped at 200 Mbit/s gave a p99 of 3.6 s, and a
node without a route to the other site held its shards' actions for the whole fault. Heartbeats find neither: the node answers its site.

## Who decides that a node is slow

Only the last option was built, so the others have no measurements.

| Option | Verdict |
| --- | --- |
| The node measures itself | It cannot see delay or a cap outside its kernel. |
| Each caller decides by its own calls | At 2 x 40 it has a few calls a second for each callee, of mixed sizes. Once the node is avoided it has none. |
| Constant probes | An idle cluster would pay for them. |
| The site map's leader collects the scores | That leader can be the slow node. |
| Real calls raise the suspicion, and probes decide | Chosen. |

Callers report calls over three times their median to the callee's four observers, so the reports of a whole site add up. An observer then probes
the suspect and three controls at the same time, which cancels its own slowness. Each false alarm doubles the reports that the next examination
needs, with a half-life of 10 s. Votes are soft state, repeated every second, so a healthy idle cluster sends nothing and a dead voter's votes expire.

An idle capped disk or link passes small probes. So a return needs 8 MiB through each.

## Lost routes

A node that hears nothing of a site asks nodes of the other one to ping it. If they succeed twice while it fails, the fault is its own, and it votes
against itself after about 0.4 s. If they fail too, the outage is shared and excuses the route, because nodes reconnect at different times after a heal.

A lost route between two nodes gives no verdict: a follower relays shard calls, now also across the link, for one more round trip.
A TCP tunnel through a neighbor would cover every kind of call. It was not built, because each pair and channel would pay two more handshakes at the onset.

## Gain

`scripts/measure-degraded` with 5 nodes per site, on `754a24c` and on a copy in which no report or route check starts. So both have the hedging of
files and the relays. The three runs alternate. **The machine was shared, at a load average of 41 to 106 on 32 cores**, and the p99 before the fault ranged
from 72 to 299 ms (once 2,395), so these runs cannot resolve the target of 1.2 times. The p99 is the mean over single seconds, from 2 s after the onset.

| Fault and load | p99 without, ms | With | Longest wait without | With | `/readyz` fails after |
| --- | --- | --- | --- | --- | --- |
| 200 Mbit/s; 100/s of 400 KB | 297, 207, 432 | 96, 106, 97 | 580, 601, 673 | 484, 365, 471 | 713, 858, 831 |
| 50 ms each way; 150/s of 4 KiB | 820, 757, 861 | 69, 123, 70 | 958, 979, 1,007 | 536, 714, 707 | 736, 778, 810 |
| Runs 20 ms of 100; the same | 253, 185, 215 | 76, 82, 73 | 296, 284, 379 | 217, 361, 295 | 617, 824, 613 |
| Cut from the other site; the same | 16,000 to 24,000 | 73, 83, 76 | 34,000 to 37,000 | 601, 434, 371 | 492, 390, 382 |

The node was ready again 0.9 to 2.0 s after the heal. No answer was `single_site`.

One run on 2 x 10 VMs with 400 KB files, on `12b4086`, which precedes the last corrections below: the verdicts for a cap, a delay, a capped disk and a cut were
right, and the p99 then was about the healthy 165 ms. The cut's longest wait was 630 ms. **The cap's was 1.86 s, which misses the target of 1 s.** The verdict
took 1.1 s there, and for the disk 2.8 s in an earlier run. Since then a node that is eight times slower is judged in three rounds instead of five.

## Partitions inside a site

`serafin fault` cannot cut inside a site, because a new connection is direct for its first 10 ms. A throwaway build dropped the requests between
chosen pairs of five nodes, on the same shared machine.

| Lost routes | Longest wait, ms |
| --- | --- |
| One node to all four others | 473, 500 |
| To three | 428, 504 |
| To one | 377 |
| To two | 376 to 597 in five runs; 1,500 at a healthy p99 of 297 |
| Three or four routes among several nodes | 548; 1,045 and 1,609 at a healthy p99 of 440 |

The last row took four attempts, and still misses 1 s at times. It was 14 s while a caller asked only replicas, none of which it reached. Then it was 3.7 s, three times: a relay
that lacked the route too kept trying; nodes without a replica redirected to each other's stale guesses; and my fix for that asked the same relay in a loop.
I found those causes by reading the code. For what remains I suspect elections: each watcher's claim marks a live node down in the whole site until it refutes that.

## False verdicts

| Load | Verdicts |
| --- | --- |
| 300/s for 4 min on 2 x 5 nodes, shared machine | 0 |
| 300/s and four spinning processes on 2 cores | 0 |
| 3,000/s on 2 cores, with waits of minutes | About 3, and 1 |
| The same, after the two rules below | 0, 0 |

Starved nodes stall in turn, so one can lose five rounds by chance: controls that need over 20 ms now prevent a verdict. The one verdict whose log I kept
was for the witness, probably after its client had reset the connection. The silence now grows with the latency of the indirect ping, and by 1 s for the witness.

## Thirty minutes without a fault

One run of `66852cb`: `serafin dev --nodes-per-site 7`, and `serafin bench --rate 50 --file-size 1024 --duration 30m --audit`. The counts come from all logs, and from
each node's metrics, read about once a second. **The machine was shared: the load average on 32 cores ranged from 4 to 289, with a median of 97.**

| Event | Count |
| --- | --- |
| Actions acknowledged; failed; `single_site`; wrong answers | 89,384; 0; 0; 0 |
| Verdicts that a node is slow, or changes of its readiness | 0 |
| Verdicts on a site, or losses of the witness | 0 |
| Verdicts that a running node is down | 4, in three episodes. Each was refuted within 0.22 s |
| Changes of a shard's leader | At least 16, all in those episodes: 8 away from the node, and 8 back within 5 s |

The verdict on slow nodes did not flap. The failure detector did, at load averages of about 270, 270 and 155. The first 23 minutes, at up to 226, had no event.
I take starved processes to be the cause, but did not trace them. The longest action took 4.6 s. No metric counts elections, so the last row comes from
`serafin_shards_led`, and misses changes that cancel between two readings.

The load makes the run harsher than a healthy cluster for the failure detector. For slow-node verdicts it can be milder, since slow controls prevent a verdict.
So the run does not replace one on idle, separate machines with large files. After 12 minutes, the preallocated tails of closed log files were freed to save disk space.

## What the VMs corrected

- A returned node flapped at the other site. I take the cause to be old ballots, which connections in retransmission backoff delivered after the withdrawal. Ballots now have sequence numbers.
- Probes of 512 KiB took 12 to 50 ms on healthy VMs, and the pings beside them up to 18 ms. Also, four observers probe the suspect at once, but each its own controls, which
  biases the result against the suspect. Blocks are now 192 KiB. Because of that bias I did not lower the threshold to two times. [Real calls](moderately-slow-nodes.md) judge a machine that is twice as slow.
- A machine with steal time was degraded for only 3 s. A return now needs less than twice the control, while a verdict needs over three times.

## In the random check

With slow and cut nodes as a default series, most seeds failed `--enforce-timing`. A node without the other site reported its site as `alone`; it now asks through
a neighbor. The other findings came from nodes with up to 1.4 s per round trip or 2% of the CPU time, which no timeout can tell from dead ones. The checker now allows
one missing node in `nodes_up` for each slowed one, and for requests to the slowed node itself its status, its silence and `no_quorum`.
