# Failure detection and the site verdict

The verdict on a site has since been [delayed](bugs/short-stall-gives-single-site.md) by 0.4 s, and by 1.4 s after a link cut. The [protocol](../docs/protocol.md#timing) has the current timeouts.

## The problem

Three questions need answers: which nodes of this site are down (Raft elections, replica choice), which peer nodes are
worth dialing, and whether the peer site is gone. A wrong "gone" gives `single_site` answers while both sites are up.
A late one stalls signing. The goal for the idle cost was 4 ms of CPU per node per second at 40 nodes per site,
witness heartbeats included. **That goal is missed**: see "Idle cost".

## The design

- Each node sends heartbeats to one partner in its own site (its successor in a ring) and to one in the peer site.
  When a partner is late, the node probes that whole site once. All-to-all heartbeats at 5 per second would be 395
  calls per node per second, so they were not built.
- What a node finds goes into a table with one versioned record per node: down or not, and its vote that the peer site
  is gone. Changes are broadcast. Ring heartbeats carry the table's digest, which repairs a lost broadcast.
- Any node may mark another as down, and the marked node refutes that with a higher version. A watcher announces an
  outage only once, so a lost route leaves the node down for that watcher alone.
- Each node counts the votes itself, so the verdict needs no leader. The vote of a node that is down does not count.
- Timeouts grow with the measured round trip, and by three round trips for a probe that must dial first.
- A node that is alone retries one peer node at a time. Any reply, any heartbeat from the peer and any withdrawn vote
  make it probe at once. Only replies change its vote.

## Measurements

One process per node with the transport, a Pebble DB, this detector and the witness client, behind a simple proxy with a
30 ms round trip. The 32-core VM was shared with other builds (load average 11 to 99), so the CPU figures are noisy.
Times run until every node of the site agrees. Each value is one trial.

| Event | 3 nodes per site | 40 nodes per site |
| --- | --- | --- |
| Node killed | 5 ms | 8 ms |
| Node paused, no caller reports it | 335, 335, 374 ms | 367, 535, 536 ms |
| Node resumed | 2, 3, 3 ms | 3, 3, 5 ms |
| Peer site paused | 939 ms | 855 ms |
| Peer site killed | 884 ms | 1,096 ms |
| Peer site resumed | 54 ms | 48 ms |
| Peer site started, process start included | 326 ms | 1,217 ms |

In the simulation, one caller's report makes a silent node known to its whole site within 320 ms at each size (3 to 12).

## Idle cost

CPU per node per second, with `GOMAXPROCS=2` except in the second row. The first row is included in all others.

| Variant | Nodes per site | CPU | Context switches |
| --- | --- | --- | --- |
| Neither detector nor witness client | 9 | 2.9 to 3.8 ms | 55 |
| Tick every 100 ms, 10 + 5 + 3.3 calls per second (`GOMAXPROCS=32`) | 40 | 14.8 ms | not recorded |
| The same, which small sites still use | 3 | 18.3, 20.7 ms | 345 |
| One tick per 300 ms with all three calls, which large sites use | 40 | 11.2 ms | 249 |
| The same, alone after the peer site's death | 40 | 10.4 ms | 238 |
| The same, at the size of the next two rows | 9 | 11.6, 12.6, 12.8 ms | 223 to 249 |
| Experiment: transport keep-alive of 600 ms instead of 500 ms | 9 | 11.3 ms (beside 11.6) | 221 |
| Experiment: that, and raw system calls for socket reads and writes | 9 | 8.4, 8.7 ms (beside 12.6, 12.8) | 111 |

The first estimate counted messages at 30 to 50 µs per end and was wrong by a factor of three. The cost is per wake-up of an
idle Go process: about 50 µs for each context switch on this VM, and four or five switches per wake-up. `strace` showed why: each
ordinary system call wakes the runtime's monitor thread, which then sleeps in 20 µs steps. So large sites now sleep until
the next multiple of 300 ms, and tick every 100 ms only while a probe is late. Small sites keep the faster detection.

What is left per 300 ms is three wake-ups (own tick, the peer's heartbeat, the replies) and the transport's keep-alive
timers. The two experiments were throwaway changes to the transport and are not in the tree. The first row's trace shows a
100 ms timer, which matches Pebble's compaction scheduler.

Not tried: letting only a few nodes send heartbeats across the link. It saves at most one of the three wake-ups, and adds a
broadcast and a second round of probes to the time of the verdict.

## What the simulation found

- A report was dropped when a heartbeat was in flight, although that heartbeat's reply had left before the failure. Looking
  into it showed that a reply also stopped the timeout of a second probe in flight.
- With the long sleep, a reported node was checked only at the next heartbeat (375 ms instead of 300 ms).
- A sign of a node's return was forgotten while an older dial to it was still waiting (3.6 s to recover).

## Limits

- A dial that began during an outage cannot be aborted. On a network that never completes such a dial, the simulation
  allows 2.6 s for the withdrawal of the verdict. Real TCP repeats its SYN after 1 s.
- If the last nodes of a failing majority are nobody's partner, the verdict waits for the next sweep, up to 2 s.
- A node whose only watcher has lost its route to it is found silent only through a caller's report.
