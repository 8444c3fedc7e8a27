# Faults and scale on separate machines

## Set-up

Virtual machines joined by software tunnels: two sites and the witness, each 30 ms from the others, and load generators with no
added delay. Every cluster has 256 shards and TLS on every port. A data disk has 8 GiB. The tunnels run on each machine's own
cores, the hosts are shared (7 to 21% steal time), and processors differ by up to a factor of two. Each figure is one run.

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
read. No run had a `single_site` answer while both sites and the link were up.** The last column counts from the end of the fault.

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
  `timeout` instead of `disk_full`. Reads went on. `serafin site fence` on the full site is the way out (not tried here).
- **A disk that another program fills to the last byte stops the node** at the next failed write of the records' log. That
  happened in both runs with one full disk, and in none with a full site, where no records arrive. There is no crash loop: the
  restarted process waits in Pebble's first flush, logs about ten errors per second, and serves once there is space.
- **A slow disk wins its leaderships back.** A stalled leader hands over after 1 s, but the site map returns the leadership to
  the preferred node once it has been current for 3 s. The log had 124 such handovers in 35 s for 86 shards, and waits of about
  1 s recurred until the disk recovered.
