# Files behind a slow node, before its verdict

## Problem

A [verdict](slow-nodes.md) takes over a second, and never comes for a machine that is only twice as slow, or for one slow route. With one node of five at 200 Mbit/s, the stages of the
longest waits at other nodes showed two causes:

- **The gate, for 500 to 560 ms.** The slow node's partner kept sending it every file. Each costs the slow node up to three further copies, so its queue grew.
- **The slow node's leaderships.** Each of an action's messages waits in that queue.

On 2 x 10 VMs, `66852cb` had waits of 2.4 s under that cap. Its log showed two more causes. Plain uploads waited 280 to 420 ms for the lookup that tells 201 from 200. And the verdict took 3.4 s.

## Designs

| Design | Rule |
| --- | --- |
| Spare partners | While a partner is late, new files go to the next two nodes of its site, if their connections are open and they are not late too. |
| Hedged crossing | The first other node that has stored a late file sends it to its own partner. The queued rest of the first attempt is then discarded. |
| Hedged copy | A late write that lacks one copy adds a substitute. |
| Hedged read | A late read also asks another replica. |
| Late replicas | Live writes and reads put a replica last whose [last write was late](background-back-pressure.md), while at most a third of the site is so. |
| Lookup by quorum | An upload's lookup asks all five nodes at once, and ends when four certainly lack the file. Before, it omitted only one degraded node. |
| Escalation | A node may exceed its allowance of examinations if its latency is three times that of the last one. |

A transfer is late at 1.5 times the median of its kind and size, and at least 15 ms above it. A crossing is hedged a third later. The median follows an overload, so a slow link or disk makes few transfers late.

**The hedge of a crossing does not leave the sender.** A sender cannot tell whether it or its partner is slow, and [on VMs it was the sender](moderately-slow-nodes.md#wrong-guesses-and-what-was-not-built).
Sending late segments again would add to that queue, and two partners would have to assemble one file. The relayed push already existed, so no message is new. It asks before it sends over 256 KiB, which costs a round trip and saves the bytes of a needless hedge.

**The budget** of each kind is 5% of its bytes. Unused credit decays in 10 s. A bucket of fixed size was rejected on paper: 8 MiB is 7 s of a 10 Mbit/s link. Spare partners add no bytes. Late replicas cost one further copy per bypassed write, hence the limit of a third.

**A partner is late for four times its file's lateness,** and at most 1 s. With a fixed second and 5% of the files late, a node would never use its own partner, and the load would be uneven. This was not measured.

## Each design alone

In virtual time, 2 x 5 nodes got 100 creates and uploads of 60 KB per second, none at the slow node. Cells are the p99 of the 300 requests after the onset, in ms, in three runs. The healthy figure is 33.

| Design | 16 Mbit/s, below the node's load | 40 Mbit/s | No network for 400 ms of 500 |
| --- | --- | --- | --- |
| None | 799, 843, 604 | 365, 347, 379 | 302, 370, 370 |
| Spare partners | 81, 77, 72 | 51, 88, 50 | 272, 330, 254 |
| Hedged crossing | 621, 732, 644 | 348, 362, 342 | 284, 285, 360 |
| Hedged copy | 607, 695, 873 | 335, 338, 357 | 284, 336, 353 |
| Late replicas | 822, 698, 692 | 379, 382, 345 | 370, 370, 380 |
| Lookup by quorum | 569, 724, 580 | 402, 340, 472 | 284, 334, 284 |
| All | 66, 76, 67 | 74, 47, 45 | 188, 187, 182 |
| Longest wait with none | 979, 1,004, 742 | 481, 443, 399 | 397, 422, 405 |
| With spare partners | 412, 475, 283 | 340, 560, 341 | 380, 380, 380 |
| With all | 154, 154, 154 | 233, 155, 161 | 249, 382, 342 |

**I expected the hedged crossing to matter most, and alone it gains almost nothing.** All files of a slow partner are late, and the budget covers one in twenty. Spare partners give most of the gain, and the hedges cover the few files that are already in flight.
Late replicas show no gain here, where the node's sending side is full. They are kept for a node whose copies alone exceed its network, as 50 MB/s do at 200 Mbit/s on the VMs. That gain was not measured alone.

The tests in `test/virtual/late_transfers_test.go` isolate the other cases:

| Fault | Longest wait before, in ms | After |
| --- | --- | --- |
| The partner has 2 Mbit/s | 1,304 | 154 |
| Two of five disks take 300 ms | 307 | 31 |
| One node answers lookups after 300 ms | 254 | 31 |
| A replica needs 100 ms for a download | 109 | 16 |

A download rarely needs its hedge. Its lookup goes to two replicas, and the unanswered one counts as load, so the read avoids a node that answers late.

`TestSlowNodeIsFoundSoonAfterFalseAlarms` fails without the escalation. A node's usual latency follows a new load only in about 13 s, and its false alarms meanwhile leave one examination per 3 s.
That this delayed the verdict on the VMs is an inference: their logs omit false alarms.

## On one machine

`scripts/measure-slow-nodes` with 200 actions/s of 400 KB and the data in memory, on a machine of 32 cores. `66852cb` and all designs ran three times in turn, with two or three scenarios at once.
Cells are ms. The healthy p99 was 72 to 77, except in the first run of `66852cb` (86 to 138), when the host was busy. No action failed or was `single_site`, and no other node was degraded.

| Fault | p99 from 2 s on, before | After | Longest wait before | After |
| --- | --- | --- | --- | --- |
| One of five at 200 Mbit/s | 220, 77, 75 | 91, 84, 73 | 1,525, 1,123, 1,437 | 838, 933, 944 |
| The same at 400 actions/s, and no client uses it | 76, 74, 75 | 75, 80, 74 | 1,175, 1,408, 1,298 | 648, 335, 1,003 |
| One of five at 800 Mbit/s, which gets no verdict | 96, 83, 86 | 88, 84, 95 | 255, 123, 142 | 171, 146, 150 |
| A cap and pauses at site a, and a delay at b; seven nodes | 373, 160, 79 | 174, 123, 84 | 2,107, 1,053, 1,416 | 1,998, 1,699, 1,518 |
| All three at site a | 628, 947, 134 | 119, 118, 111 | 2,257, 3,646, 2,122 | 1,718, 1,838, 1,297 |

A second series compared `69787b47`, the commit before these designs, with `3d8de87f`, four times in turn:

| Fault | p99 from 2 s on, before | After | Longest wait before | After |
| --- | --- | --- | --- | --- |
| One of five at 200 Mbit/s | 80, 76, 74, 73 | 76, 74, 72, 73 | 1,261, 1,523, 1,452, 878 | 1,127, 924, 1,336, 831 |
| A cap and pauses at site a, and a delay at b | 86, 101, 163, 174 | 91, 107, 78, 73 | 1,134, 1,870, 1,880, 1,395 | 1,166, 2,488, 1,157, 1,294 |

Over both series, the median of the cap's longest wait fell from 1,437 to 933 ms, but **two runs of seven still miss 1 s**.
**Three slow nodes still miss both targets,** and with two of them at one site the longest wait did not improve. At 800 Mbit/s nothing changes: that node has almost no queue, so its files are hardly late.

## Tried and dropped

A slow sender takes all its targets for stalled, and writes to both substitutes too. I suppressed that while most of its writes were slow. In virtual time, with clients that ignore `/readyz` and offer
the node more than its cap, 13 to 15 of its 30 requests failed in place of 13 to 18, and the waits were the same.

## Not solved

- The slow node's own clients and its shards wait until the verdict. They cause the longest waits that remain. That is SN1; `TestNodeWithASaturatedNetworkDelaysNoRequestForASecond` is expected to fail.
  In that test the node gets 8 MB in a second, and its three copies take 3.8 s at 50 Mbit/s. To stay under 1 s it would have to send one copy from its first request on, which needs a write path through a neighbor.
- Files over 1 MiB get no hedged crossing or copy. A crossing has one hedge, whose partner can be slow too.
- Before the gate fetches a file, it still waits for the answer of a slow node of the list.
- A hedge arrives about 80 ms after a timely file would have, so it cannot shorten a wait of 41 to 74 ms at the gate. Only spare partners can, and only separate machines can show by how much.

## A test that needed a full link

`TestEveryTimeLimitIsEnforced` provokes a 429 to show that the checker reports it. With spare partners its 40 uploads of 1 MiB provoked none in 12 of 32 runs.
It now sends 120, with the same assertion, and passed 48 of 48 runs. Nobody else has reviewed this change.
