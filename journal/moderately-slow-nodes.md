# Moderately slow nodes

This verdict and the choice of partners are [removed](removed-features.md). The last commit with that code is 423ab7f.

## Problem

One run on 2 x 40 VMs, at 3,000 actions/s with 400 KB files, had a p50 of 103 ms and a p99 of 586. A node's network carries about 150 MB/s
and the load takes 80, so a machine that is twice as slow is saturated. [Probes](degraded-nodes.md) gave a verdict only above three times.
One of the twelve generators was slow itself. Ten of the others had a p99 of 209 to 273 ms at site a, and ten had 402 to 646 at site b.

- Files from b7 to its only partner, a7, took up to 510 ms, and further uploads waited up to 930 ms for admission. Probes found b7 1.5 to 3 times slower than the controls.
- b34 lost about half of its cores to steal time. Its verdict came 2.5 s after the load began. An examination 1.5 s earlier had exempted it as busy.

## Decisions

| Change | Reason |
| --- | --- |
| Each upload selects among three partners, by mean latency, overdue replies and pending bytes | It needs no verdict, and also covers one slow connection. |
| A spare partner must save half of the base latency, and 15 ms | Three connections in turn [were slower](streaming-writes.md) than one. |
| Each spare connection gets 384 KiB of padding once, after 8 MiB of files | The first files of that run took 200 to 380 ms to cross, presumably for the handshake and slow start. |
| The uploads of a degraded or dead partner rotate over three nodes | The next node got twice its share. |
| A caller reports a node if most recent calls took twice its median, and 10 ms more. A third of the site must agree for 2 s. | Real calls have no bias against the suspect, and a healthy site sends almost no reports. Probes only exclude a stall that has ended, overload and a busy node. |
| That verdict lasts 30 s, then 4 and 32 min, for at most a twentieth of the site. It yields only to a verdict by probes. | Such a machine passes probes once it has no load. |
| The utilization of a suspect excludes the machine's share of steal time | A kernel may charge steal time to the process. That this exempted b34 is a guess. |

## Measurements

One run of `034912f` on 2 x 40 VMs gave 97/230 ms, where `05315de` gave 103/1,728 and the relay 61/1,400, with a starved host. It does not separate the gains of the changes.

**That version flapped.** It had a margin of 5 ms, judged at the first agreement, used the whole tenth, and held a verdict for 8 s. In 16 s it gave 17 such verdicts. The first six nodes
all returned and were degraded again, within 0.7 to 7 s, and old votes beyond the limit took effect whenever a node returned. So the thresholds are now those above, and
a vote without a verdict ends. A machine that stays slow still returns for about 3 s, twice in the first 30 minutes.

In a simulation with log-normal latencies, a node that is 2.5 times slower is examined after 2.9 s among 40 nodes, and 3.3 s among 10.
None is examined at 1.5 times, or when all nodes become ten times slower.

The following ran on a shared machine, at a load average of 36 to 119 on 32 cores.
`scripts/measure-late-files` at 70 actions/s could not resolve the effect of the partner selection. Cells are p50/p99 of actions with a file, in ms.

| | One partner | Three (`034912f`) | And the spares' latency decays in 10 s instead of 1 s (kept) |
| --- | --- | --- | --- |
| Link of 100 Mbit/s | 114/326, 137/501, 135/311, 157/590 | 147/483, 154/427, 139/1,002, 148/316 | 173/866, 135/373 |
| Two of five nodes at 200 Mbit/s | 215/2,204, 133/725 | 186/1,005, 128/1,200 | |

## Wrong guesses, and what was not built

- We first took b7 for a slow receiver. The stage `peer_copies` names the partner, and the logs show that b7 was the sender. Its commits took 6 to 15 ms in most of the slow
  requests, while its confirmations from a7 took 220 to 660. So the delay was on its path across the link. Shard logs still have only that path.
- Link admission does not take one slow partner for a full link: it probes three other nodes, and uses their minimum and median. The log does not say which limit b7 had.
- Slow start after idle cannot explain why local copies take 18 ms at 2 x 40 and 11 at 2 x 10, because Linux does not apply it to BBR. The cause is unknown.
- Shedding reads and third copies before a verdict was not built. A caller has only a few calls a second for each node, so it would decide no sooner than the site.
- A test from the reports through the probes to the verdict failed under the race detector on a busy machine, and was removed for a time. It was no data race: the controls' pings took
  11 to 132 ms, and above 20 ms a site counts as overloaded. The test now raises that threshold,
  and passes there. With the race detector and only two shared cores it still times out, since the controls need most of a round. When it first failed, 5 ms of delay each way at one of eight nodes gave no verdict within 10 s.
