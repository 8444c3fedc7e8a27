# N54: a hung disk keeps its node's shards down

**Found by** two independent testers, of the storage and of the environment, both models.

**How it showed.** With one node's disk calls suspended, a quarter of the envelopes answered 503 at both sites without end, `site drain` never returned, and the node stayed ready.

**Cause.** The node still answered heartbeats, so nobody replaced it. A blocked read also stopped the goroutine that would have given up the leadership.

**Fix.** `internal/diskwatch` writes, syncs and reads one block each second. If that takes 10 s, the node exits as after any storage failure.
It counts ticks, so a pause of the process does not count.

**Test.** `TestNodeWithHungDiskStops` fails on 6375e6b, and passed ten times with the fix. The three scripts pass: requests succeed again 11 and 14 s after the fault.

**Cost.** One synced write per second and node. A hung disk costs about 11 s, where a dead machine costs under 1 s. A shorter timeout could stop all nodes of a site at a hiccup
of shared storage. With up to 36 test clusters on one disk, the slowest of 2,400 such probes took 1.2 s.
A hang of single blocks goes unnoticed, as does any hang of a file system without `O_TMPFILE`.

**Rejected.** Pebble's health checks: they omit reads, and measure by a clock.
