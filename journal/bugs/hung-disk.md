# N54: a hung disk keeps its node's shards down

**Found by** two independent testers, of the storage and of the environment, both models.

**How it showed.** With one node's disk calls suspended, a quarter of the envelopes answered 503 at both sites without end, `site drain` never returned, and the node stayed ready.

**Cause.** The node still answered heartbeats, so nobody replaced it. A blocked read also stopped the goroutine that would have given up the leadership.

**Fix.** `internal/diskwatch` writes, syncs and reads one block each second. It counts ticks, so a pause of the process does not count.

- From 2 s until a probe is fast again, the node is degraded as `disk_slow`, fails `/readyz` and announces itself as down, so that followers elect other leaders.
  At most half of a site can be degraded, so a stall of shared storage leaves the rest up.
- At 10 s the node exits, as after any storage failure.

**First attempt.** The exit alone left the node ready and its shards down for 11 to 14 s, and `stalled-disk.py` failed. A disk that took 6 s per sync was never noticed.

**Tests.** `TestNodeWithHungDiskStops` fails on 6375e6b, and `TestNodeWithSlowDiskStopsNoShard` on 503ba58. Both passed ten times with the fix. `stalled-disk.py`,
`hung-disk.py` and `hung-disk-busy-shards.py` pass; in the second, all requests succeed 3 s after the fault.

**Cost.** One synced write per second and node. A hung disk costs about 3 s, where a dead machine costs under 1 s. An earlier exit could stop all nodes of a site at a hiccup
of shared storage. With up to 36 test clusters on one disk, the slowest of 2,400 such probes took 1.2 s.
A hang of single blocks goes unnoticed, as does any hang of a file system without `O_TMPFILE`.

**Rejected.** Pebble's health checks: they omit reads, and measure by a clock.
