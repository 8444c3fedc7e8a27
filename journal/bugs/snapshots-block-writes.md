# K38: a planned move blocks a node's shards for seconds

**Found by** the work on [ambiguous attempts](../ambiguous-attempts.md), which suspected the installation of snapshots.

**How it showed.** During a move on saturated cores, Raft groups were blocked for up to 4 s, and shards had no leader for 4 to 7 s.

**Cause.** Each installed snapshot adds two entries to Pebble's queue of memtables, whose limit is six. An ingestion that finds the queue full waits for a flush, and every
later write of the node waits for the ingestion. So a few snapshots during one slow flush stopped all groups of the node.

**Fix.** A node installs one snapshot at a time, and only once the previous one is flushed. That wait is outside the group's goroutine and outside Pebble. After 10 s the transfer fails, and the leader repeats it.

**Test.** `TestSnapshotsDuringSlowFlushDoNotBlockOtherWrites` holds a flush back while eight groups need a snapshot. Without the fix, a write blocks until the flush ends.

**Cost.** Each snapshot takes one flush of the receiver before the next is installed. The effect on the duration of a move was not measured.

**What remains** is a lack of CPU or disk time, and belongs to [K37](late-verdict.md). The original run was not repeated, so it is not proven that this was its only cause.
Before the fix, on four shared cores at over three times their capacity, both sites answered `no_quorum`, and nodes logged stalled disks 197 times, while only five snapshots were installed.

`TestSaturatedCoreCausesNoLossOfQuorumOrPeer` runs a cluster on one core under 2,000 clients, and is expected to fail. It got `no_quorum` in 3 of 5 runs. A leader that answers too late gives that reason too,
so the test does not prove an election.

The timeouts now [grow with a node's scheduling delay](idle-nodes-never-become-ready.md), which covers a lasting overload but not its first stall. On a core without busy loops the test passed 4 of 4 runs, and so did the earlier build in 3 of 3.
Beside 1, 8 and 16 busy loops it failed in 0 of 8, 1 of 32 and 3 of 24 runs; the earlier build failed in 1 of 8 with one loop and with eight. Most of the later runs had only the first 4 s of the load.
In the one log that was read, both sites lost each other and the witness for 1.4 s at the onset, while their own ticks were at most 0.3 s late. So the simulated link had probably stalled, which counts as an outage.

A call that times out at a leader which counts as up now gives `timeout`. The test still got `no_quorum` in 2 of 4 runs, on a core that other work shared. Its log had
nodes that counted as down for 0.2 to 0.9 s, so the elections are real. Its 2,000 clients form a closed loop within the minimum windows, so [shedding](../minimum-window.md) does not begin.

A starved site still causes a verdict if it stalls for 2 s, or for 1 s towards the witness too. [Tolerating repeated stalls](lossy-link-gives-verdict.md#ee5-a-link-that-delivers-nothing-for-seconds) was tried, and refused creates on a flapping link.

**Not reproduced: `under_replicated` for 50 s after a total power loss.** All processes were killed at 200 actions/s, at a load average of about 500. The count was 0 within 1 s of the
first status, 8 s after the start. For 18 s more it rose with the shards that had no leader, while nodes logged stalled disks. A kill drops no unsynced write, and the case was not rerun on machines.
