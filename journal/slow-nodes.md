# Slow nodes

## Problem

An action touches about eight machines. On `04f48ff`, one node of five that was stopped for 400 ms of every 500 raised the p99 from 94 ms to 1.55 s, and stayed a ready leader.
One VM at 200 Mbit/s gave 1.6 s. The target is a p99 within 1.2 times the healthy one from 2 s after the onset, and no wait over 1 s.

`423ab7f` had two verdicts. The one [by probes](degraded-nodes.md) was right in every run. The one [by real calls](moderately-slow-nodes.md), for a machine that is only twice as slow, flapped.

## Options

Only the last was built this time.

| Option | Verdict |
| --- | --- |
| Restore `423ab7f` | Callers reported to four observers, and each voted by itself. That took a scorer per callee, reports, ballots about other nodes and a quorum in every node's verdict. Observers also had to tell a dead or paused node from a slow one. |
| Shift leaders and partners by weight | It suits a machine that is twice as slow. With these faults, any share of the traffic above 1% still sets the p99. |
| A verdict by real calls | A node that is avoided gets no calls, returns, and is slow again. |
| The node asks for its own examination, and votes against itself | Chosen. |

Every call of a slow node is slow, but only one in N of a healthy node's. So the node itself has the best trigger, at any size of site and with no message. It cannot judge, because it has no control,
so four observers do, with the thresholds that `423ab7f` had proven. The result is an ordinary vote against itself, so ballots and verdicts are unchanged. A dead node never asks.
The price is that a stalling node learns the result up to one stall later, but it must run to hand over its leaderships anyway.

The trigger is relative to the node's usual latency, since healthy VMs need 10 to 20 ms for a file. A gradual slowdown would escape that, so latencies above 5 ms also cause one examination a minute.
A false alarm ends after one round of 240 ms, in which each observer exchanges six blocks of 192 KiB. Each node asks at most once in 3 s on average.

There is no load test before a return, unlike in `423ab7f`. A link or disk that is fast only while idle therefore returns and relapses, after 10, 20, 40 s and so on.

## Measurements

`scripts/measure-slow-nodes` with 2 x 5 nodes and 200 actions/s of 400 KB, on an idle machine of 32 cores. Three alternating runs, in ms. The p99 is the mean over single seconds
from 2 s on; the healthy one was 72 to 90. Clients use the slow node until it fails `/readyz`.

| Fault | p99 without | With the verdict | Longest wait without | With | Verdict after |
| --- | --- | --- | --- | --- | --- |
| Stopped for 400 ms of 500 | 631, 439, 433 | 298, 194, 229 | 1,178, 621, 587 | 553, 452, 494 | 1,477, 1,474, 1,456 |
| 25 ms each way | 355, 334, 348 | 101, 99, 86 | 475, 543, 536 | 434, 344, 486 | 860, 1,092, 1,052 |
| 200 Mbit/s | 2,638, 2,580, 3,375 | 76, 74, 135 | 4,089, 4,214, 4,397 | 1,468, 1,494, 2,193 | 1,303, 1,307, 1,484 |

No action failed or was `single_site`, and no other node was degraded.

### What still waited for a degraded node

The stages of slow requests named `local_copies` of plain uploads: to tell 201 from 200, an upload asked all five nodes of its list. It now omits one degraded node, since every write quorum has a second.
Also, the first call to an idle shard went to its cached leader. A cached leader that is degraded is now dropped. Both changes together, against the verdict alone, in the same way:

| Fault | p99 before | After | Longest wait before | After |
| --- | --- | --- | --- | --- |
| Stopped for 400 ms of 500 | 254, 179, 170 | 75, 73, 87 | 519, 438, 449 | 411, 505, 514 |
| 25 ms each way | 89, 95, 92 | 74, 83, 75 | 391, 529, 318 | 382, 438, 591 |
| 200 Mbit/s, and no client uses the node | 75, 77, 77 | 74, 74, 74 | 1,082, 889, 1,049 | 974, 567, 1,394 |

The healthy p99 of the later runs was 72 to 75, so each is within 1.2 times. **The cap misses the longest wait of 1 s:** its queue grows for the 1.3 s until the verdict, and must then drain.
A shorter examination would also degrade a node for a single stall.

A slow disk was measured only in virtual time: with 100 ms per sync on one node of three, the p99 returned to the healthy 34 ms, and the longest wait was under 0.7 s. So it did with two slow machines at one site of seven and one at the other.

[Hedges](hedges.md) later shortened the waits before a verdict.

Still waiting, by reading: an upload whose list has two degraded nodes, and calls to all nodes, such as the search for references behind a 404.

### Three machines at once

2 x 7 nodes with five replicas, the same load, and the three faults above on three nodes. Exactly those were degraded, after 1.0 to 2.3 s. The healthy p99 was 73 to 82. **Both targets are missed.**

| Slow nodes | p99 without | With | Longest wait without | With |
| --- | --- | --- | --- | --- |
| Two at site a, one at b | 2,226, 2,740, 1,982 | 93, 87, 98 | 3,653, 5,252, 3,452 | 1,121, 875, 1,183 |
| All at site a | 3,311, 2,170, 1,908 | 183, 218, 126 | 5,584, 3,617, 3,385 | 1,839, 1,370, 1,555 |

## False verdicts

A busy machine starves nodes in turn. Besides the earlier rules, an observer now finds no node slow while its machine is 90% busy; such a site could not take over work anyway.

| Load | Examinations | Observers that found a node slow | Verdicts |
| --- | --- | --- | --- |
| 2 x 3 nodes, 150 actions/s for 2 min, on 32 cores at a load average of 160 to 460; p99 5.7 s | 247 | 0 | 0 |
| 2 x 3, 600 actions/s for 2 min, on two of those cores; waits of 3 min | 501 | 0 | 0 |
| 2 x 5, 100 actions/s for 4.5 min, at the lowest priority and a load average of 300 | 335 | 0 | 0 |
| 2 x 5, 700 actions/s for 30 s, which fills 80% of four cores of an idle machine; three runs | 117, 77, 12 | 0 | 0 |

No healthy run lasted 30 minutes, and none was on separate machines.

## Mistakes

- Concurrent requests shared one probe of the disk, and each reported its own wait. With all disks slow, the neighbors joined probes that were about to end, and every node found itself 60 times slower than the median. `TestNoNodeIsDegradedIfItsWholeSiteIsSlow` showed it.
- I expected three slow machines of seven to be as harmless as one. All three were degraded within 1.1 s, but creates still took up to 316 to 545 ms, and the longest wait was 0.7 to 1.6 s (three replicas, five runs). I take the cause to be shards with a slow majority, which no choice of leader helps.
  With five replicas, two slow machines at one site cost nothing.
- In virtual time, single creates took 63 ms up to a second after the handover. I blamed late replies of the old leader for overwriting the cached one, and that change gained nothing. A trace shows empty shipments:
  after a change of leader, a sender asks for the peer's position once, which costs a round trip.

## Thresholds in release 0.3

### Degraded nodes

A *degraded* node runs, but no action waits for it. It leads no group, is no partner of the other site, is read and written after the
substitutes, and fails `/readyz`. It still votes, repairs its copies and serves the requests that reach it. Quorums and durability do not change.
The backlog of files also [avoids a replica whose last write was late](background-back-pressure.md), even if it is not degraded.

A node is degraded while it cannot reach the other site, the witness, or all or at least three nodes of its own site, although nodes that it asks can,
and while its [disk is full](../docs/runbook.md#full-disk) or takes over 2 s for a synced write. In the last case it also announces itself as down, because it may be unable to transfer its leaderships.
It is also degraded while it is [slow](../docs/architecture.md#slow-nodes). At most half of a site is degraded.
If slow disks and stopped nodes together leave most of a site down for 4 s, its nodes refuse requests and fall silent for the other site and the witness.

A node stays degraded for at least 2 s, which doubles with each relapse up to a minute. Both sites learn it. Where only a route between two nodes is lost,
a follower relays shard calls, and files take another partner or a substitute. A node without the other site lets a neighbor send its files.

### Slow nodes

A node whose calls, timers or synced writes take twice as long as usual asks for an examination. Four neighbors then each probe it and five control nodes
for 0.7 s; for the disk, it and five neighbors each time a synced write. A healthy site sends no probes.
Nor does a neighbor whose own calls to the median of five or more nodes take half as long or longer, or that has found its machine's CPUs 90% busy in the last 2 s.

| Reason | Probe | Slow if, in every round, it exceeds three times the controls' median plus |
| --- | --- | --- |
| `slow_response` | A ping | 8 ms |
| `slow_transfer` | 192 KiB there and back | 8 ms |
| `slow_sync` | A synced write of 4 KiB | 20 ms |

For the first two, two observers must agree. An overloaded site has no such node: an observer finds none if its controls need over 20 ms or its machine's CPUs are 90% busy, and a node that uses
1.5 times the CPU time of every observer is exempt. At most a third of a site, rounded up, is degraded for slowness.
The node stays so for at least 10 s, which doubles with each relapse up to 5 minutes, and until it is within twice the median. This needs cluster version 5 and two other healthy nodes.

A shard stays slow while a majority of its replicas is. A node that is slow only toward the other site is not found.

### Late transfers

Files avoid a slow node without a verdict. A transfer is late at 1.5 times the median of its kind and size, and at least 15 ms above it.

| Late transfer | Hedge | Later transfers |
| --- | --- | --- |
| A file of up to 1 MiB, to the other site | Another node that has it sends it to its own partner. | Use the two nodes after the partner, for up to 1 s. |
| A local copy of such a file | A substitute gets a copy. | Avoid the replica for up to 1 s, if it took over 100 ms and at most a third of the site is that late. |
| A read | Another replica is read. | |

Hedges are limited to 5% of the recent bytes of their kind. The [journal](hedges.md) has the measurements.
