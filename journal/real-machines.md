# Faults and scale on separate machines

## Set-up

Virtual machines joined by software tunnels: two sites and the witness, each 30 ms from the others, and load generators with no
added delay. Every cluster has 256 shards and TLS on every port. A data disk has 8 GiB. The tunnels run on each machine's own
cores, the hosts are shared (steal time from 0 to 64%), and processors differ by up to a factor of two. Each figure is one run.

```sh
serafin init --machines machines.txt --dir cluster --tenant demo,other,third,fourth
serafin bench --cluster cluster.json --rate 1000 --duration 105s --retries --audit --series
serafin check --cluster cluster.json --rate 100 --duration 105s      # at the same time
```

A loop restarted any process that exited, after 1 s. `/v1/status` was polled every 0.7 s. "Longest wait" counts from an action's
intended start, so it includes the wait for the envelope's earlier actions.

## Faults

Five clusters ran side by side, with 3 or 5 nodes of 4 cores per site, at 1,000 actions/s. A power loss kills the processes and
drops every write that was not synced. **No run had a wrong answer, a checker violation, or an envelope that the audit could not
read. No run had a `single_site` answer while both sites and the link were up.** Three checker runs gave no result; they are marked. The last column counts from the end of the fault.

At commit 7babb28:

| Fault | Nodes per site | Longest wait | Failed actions | `under_replicated` is 0 after |
| --- | --- | --- | --- | --- |
| Power loss of a node, 10 s | 3 | 1.06 s | 0 | 15 s |
| Power loss of all nodes and the witness, 3 s and 2 s | 3 | 6.0 s, 5.3 s | 0 | 5 s, 4 s |
| Power loss of a site, 18 s and 2 s | 3 | 1.2 s, 1.3 s; 2.3 s, 2.6 s after the return | 0 | `in_sync` after 9 s, 10 s |
| Silent site, 25 s | 3 | 1.6 s; 1.8 s at the return | 0 | `in_sync` after 9 s |
| Link cut, 12 s | 3 | 14.2 s (the other site's envelopes wait by design) | 0 | `in_sync` after 7 s |
| Clocks: one node +5 h, the other site -7 h, the witness +3 h, and back | 3 | 0.83 s | 0 | stayed 0 |
| Power loss of a site under those clocks, 13 s | 3 | 1.3 s; 2.0 s after the return | 0 | `in_sync` after 10 s |
| One disk at 20 operations/s, 25 s; the node led a third of the shards | 3 | 3.2 s | 0 | 8 s |
| One disk at 200 operations/s, 12 s | 3 | under 0.63 s | 0 | stayed 0 |
| Machine destroyed, then replaced with an empty disk | 3 | 1.1 s; 2.4 s during the rebuild | 0 | 27 s |
| The same; the load ended before the replacement | 5 | 1.1 s | 0 | 35 s |
| One disk full, 30 s | 5 | 0.53 s; 2.1 s after the return | 0 | 9 s |
| All disks of a site full, 30 s and 80 s | 5 | 33 s, 44 s | 2, 11,276 | 11 s, 16 s |
| All disks of both sites full, 80 s (300 actions/s) | 3 | 34 s | 2,973, all `disk_full` | 3 s |
| Node cut from its site, 21 s | 5 | **10.6 s**, throughout | 0 | 10 s |
| The same, one way, 17 s | 5 | **11.5 s**, throughout | 0 | 2 s |
| Two nodes of a site cut from each other, 15 s | 5 | **10.7 s**, throughout | 0 | 5 s |

At commit 6a684d9 with the first two fixes below:

| Fault | Nodes per site | Longest wait | Failed actions | `under_replicated` is 0 after |
| --- | --- | --- | --- | --- |
| Node cut from its site, both ways and one way | 5 | 3.9 s, 3.9 s, only in the first 2 s | 0 | 5 s, 9 s |
| Two nodes cut from each other | 5 | 0.67 s | 0 | 3 s |
| Power loss of a site, 18 s | 3 | 1.04 s; 1.3 s at the return | 0 | `in_sync` after 6 s |
| Power loss of everything, 2 s | 3 | 6.4 s | 0 | 48 s (worse than before; cause not found) |
| One disk at 20 operations/s, 35 s | 3 | 3.0 s | 0 | 9 s |
| One disk full, 60 s | 3 | 0.43 s | 0 | 25 s |
| All disks of a site full, 50 s | 5 | 39 s | 4,061 | 10 s |

At commit 40accfa, which pads the write-ahead logs and refuses steps on a full disk, with 3 nodes per site:

| Fault | Longest wait | Failed actions | Remarks |
| --- | --- | --- | --- |
| Power loss of everything, four times for 2 s | 9.5 s, 8.3 s, 15.7 s for the last two, 7 s apart | 0 | 489 `single_site` answers at the third restart, when site a answered later than b. `under_replicated` was 0 after 50 s. |
| Node cut from its site, 12 s | 4.0 s; 1.6 s at the end | 0 | |
| Bulk sends fill all disks, which have 600 MB free (8 cores, 200 actions/s) | 27 s | 0 | Writes stopped at 380 to 398 MiB free, no node exited, reads went on. The checker was stopped before its result. |
| One site full, `serafin site fence` 15 s later, `resume` 30 s after that | 80 s | 49 | The other site went on alone. The generator was saturated by its retries, so the waits include its lag. |

### Fixed: a partition inside a site stalled requests until it ended

There were two causes. A node that had lost its site still answered `/readyz` and the peer site's heartbeats, so clients and the
peer kept choosing it, and it held each request for 3.4 s. Now a node to which most of its site has been silent for 0.6 s refuses
requests and fails both checks. The delay keeps a busy node from doing so: at twice the capacity of 80 nodes it happened twice,
with no false verdict. Requests that were already waiting for a file write still take their full timeout, hence the 3.9 s.

A node that had lost only its route to a leader was redirected to that leader forever, since no election was due. Now the
follower that named the leader relays the call.

### Fixed: range tombstones made every read of the records slow

Three nodes per site used 80% of their cores at 1,000 actions/s. In the profile, `pebble.(*memTable).newRangeDelIter` had 17% and
`DB.Get` 24%. Each confirmation trimmed the shard's log with a range tombstone, and after each one Pebble's next read fragments
all range tombstones of the memtable again. With point deletes a node used 0.96 cores instead of 1.40 (different machines). On one
cluster the median of `create_sign` fell from 66 and 71 ms to 55 and 54 ms; on the cluster with the slowest hosts it did not fall.

### Not fixed

- **A full site stops writes at both sites.** It is reachable, so the other site does not detach, and its writes end in 503
  `timeout` instead of `disk_full`. Reads went on. `serafin site fence` on the full site lets the other site continue.
- **A disk that another program fills to the last byte stops the node** at the next failed write of the records' log. That
  happened in both runs with one full disk, and in none with a full site, where no records arrive. There is no crash loop: the
  restarted process waits in Pebble's first flush, logs about ten errors per second, and serves once there is space.
- **A slow disk wins its leaderships back.** A stalled leader hands over after 1 s, but the site map returns the leadership to
  the preferred node once it has been current for 3 s. The log had 124 such handovers in 35 s for 86 shards, and waits of about
  1 s recurred until the disk recovered. A later change backs off from 3 s to 3 min; it was not run on these machines.

## Scale

Later runs are in scale.md, and the fixes to the catch-up in backlog-cpu.md.

```sh
serafin bench --cluster cluster.json --rate RATE --duration 7s --start-at TIME --output N.json   # on 2 to 10 generators
serafin bench merge *.json
```

The 2-core machines ran commit 031f7a9 with the partition fix, and the 8-core machines 40accfa, so the two differ in more than cores.
Rates rose within one run, without retries, and the first rate includes cold connections. No answer was wrong.

### Latency against load

Each cell is the rate, and p50/p99 of `create_sign` at the worse site in milliseconds, with 4 KiB files. Bold meets 100 ms.

| Nodes per site | Cores | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 2 | 250: 65/140 | 500: 75/151 | 1,000: 150/303 | 2,000: 346/865 | 3,000: 968/2,773 | 4,500: 730 failed |
| 10 | 2 | 500: 59/129 | 1,000: 71/124 | 2,000: 118/236 | 3,000: 224/596 | 4,500: 603/2,142 | 7,000: 883 failed |
| 20 | 2 | 1,000: 56/112 | 2,000: 65/126 | 3,000: 86/173 | 5,000: 280/846 | 8,000: 911/2,660 | 12,000: 954 failed |
| 40 | 2 | **1,000: 54/92** | 3,000: 57/112 | 5,000: 74/169 | 8,000: 163/353 | 15,000: 1,432/4,420, 9 failed | 30,000: 22,570 failed |
| 5 | 8 | 1,000: 55/104 | **2,000: 59/93** | 4,000: 68/106 | 8,000: 83/163 | | |
| 10 | 8 | 2,000: 73/205 | 4,000: 85/514 | 8,000: did not end in time | 14,000: not started | | |
| 20 | 8 | 4,000: 62/136 | 8,000: 66/160 | 14,000: 83/201 | 22,000: 122/509 | | |
| 40 | 8 | 3,000: 60/203 | 8,000: 65/364 | 15,000: 76/480 | 30,000: 103/217, none failed | | |

| 400 KB files, 40 nodes per site | | | |
| --- | --- | --- | --- |
| 2 cores | 500: 86/277 | 1,500: 183/1,230 | 3,000: 3,330/8,528, 1,446 failed |
| 8 cores | 1,000: 93/293 | | 3,000: 113/2,058, 62 failed (648 MB/s up, 812 MB/s down) |

**Both targets, p99 under 100 ms at 30,000 actions/s and at 3,000 with 400 KB files, are missed.** The limit of 100 ms is too close
to these machines' floor to compare sizes. With 2 cores, the highest rates without a failure were 3,000, 4,500 and 8,000 for 5, 10
and 20 nodes, and 40 nodes reached about 15,000: 63% of linear from 5 nodes, and 83% from 10. At twice that load, 40 nodes
acknowledged 16,300 actions/s, but with waits of 13 s and 503 answers. None was a 429.

The bottleneck is the CPU cost of messages. On a 2-core node at 8,000 actions/s the server had 0.45 cores, the tunnel and the
machine's own services 0.50, and steal time 0.37. On an 8-core node at 30,000 these were 1.7, 1.35 and 0.8. System calls are 25 to 30% of
the server's profile with small files. With 400 KB files they are 45%, and copying is 14%. With 8 cores the tail follows the worst host:
two machines of the 10-node cluster later showed 47% and 64% steal time, and an action depends on several machines.

### Failures with 3 million open envelopes

40 nodes of 2 cores, 3,000 actions/s with retries, the checker and an audit. `serafin bench fill` created 2.7 million of the envelopes
in 32 s. No action failed, and the checker and the audit were clean.

| Event | Longest wait | Target | Recovery |
| --- | --- | --- | --- |
| A machine is silent for 12 s | 1.09 s | 0.5 s | `under_replicated` 0 after 4 s |
| A machine loses power for 7 s | 1.04 s | 0.5 s | `under_replicated` 0 after 4 s |
| A site is silent, then loses power | 1.75 s | 1.5 s | |
| The site returns after 22 s | 3.2 s | | `in_sync` after 13 s |

### Catch-up

Site b lost power, and `serafin bench backlog --sites a` wrote 1 million files of 4 KiB and 1.6 million changes (19,600 per second with 2
cores, 70,000 with 8). Then b started under 3,000 live actions/s. No action failed and the audits were clean. **Neither run reached
`in_sync` before the machines were released, so the checker gave no result for either.**

| | 2 cores | 8 cores |
| --- | --- | --- |
| `two_site` answers resumed | within 2 s | within 2 s |
| Records, 99% and all | 60 s, 95 s | 16 s, 27 s |
| Files | 80% after 105 s | 90% after 27 s |
| Files left at the end | 6,563 after 275 s, at 35 per second | 21,778 after 131 s, at 120 per second |
| Live p99 over the run; worst second | 1,183 ms; 2.6 s | 185 ms; 0.81 s at the return, then 0.26 s |
| Longest wait | 5.1 s | 1.2 s |

With 2 cores the backlog takes the CPU from live traffic, whose healthy p99 was 112 ms. Nodes of the returning site had reached 430 to 725 MiB
in the first 45 s.

**A few nodes drained their files at about 250 kB/s on an idle link.** (record-backlog.md has the later fix. With it, later catch-ups on such machines reached `in_sync`.) In the second run only two nodes were still in
`Drain`. Connections from them to their partners took at least 30 ms, with medians that wandered between 31 and 40 ms and between 31 and 32 ms;
two other pairs stayed within about 1 ms. The pacer takes a wandering delay for a queue. Its tolerance for foreign delay is withdrawn above
a window of 16 KiB, which is 500 kB/s. At that rate a node's share of 10 TB takes six days. A simulated delay that is redrawn every 200 ms
reproduces it. Nothing below was kept:

| Variant | Mean window at 0 to 4 ms, and 0 to 8 ms of noise | Cost |
| --- | --- | --- |
| As it is | 43 KiB, 4 KiB | |
| Withdraw the tolerance 32 times more slowly | 43 KiB, 9 KiB | 40 nodes on 100 Mbit/s add 19 ms to the live p99, over the limit of 10 |
| That, and twice the floor counts as the floor | 43 KiB, 1,541 KiB | They add 48 ms |
| A target delay of 5 ms instead of 3 | 7,676 KiB, 9 KiB | Four simulated links exceed their limits by 1.3 ms or less |

Changing the partner after a pull that leaves the window stuck was tried on 3 nodes per site, with 20 ms of jitter on one source and
60,000 files of 16 KiB. After 63 s, 18,256 files were left with it and 40,415 without, on different machines, and both had stalled.
Twelve pulls are already queued for the slow partner by then, and a change of partner cannot help a node whose own host is noisy.
An operator-set minimum rate, for a link of known capacity, was not tried.

### Store size

40 nodes of 2 cores per site. Envelopes have one step and share their files. The restart is from SIGKILL's next start to `/readyz`, on three nodes.

| Envelopes | Records directory per node | Of that, tables | Resident memory, mean and highest | Restart |
| --- | --- | --- | --- | --- |
| 0 | 74 MB | 0 | 42, 47 MiB | 0.32, 0.33, 0.88 s |
| 300,000 | 520 MB | 0 | 143, 185 MiB | 0.62, 0.77, 1.97 s |
| 3,000,000 | 667 MB | 93 MB | 568, 869 MiB | 0.54, 0.93, 1.65 s |

The directory is mostly preallocated write-ahead logs, and the memory mostly memtables and caches, so these sizes are too small to show a
trend. The tables hold 410 bytes per envelope and copy, a lower bound because the memtables were not flushed. A file of 4,096 bytes
takes 4,390 per copy, of which about 65 are its index entry. After the backlog, the surviving site's nodes used 768 MiB on average and 834 at most.
