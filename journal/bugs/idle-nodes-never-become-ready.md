# GT9: many idle nodes on few cores never become ready

**Found by** an independent tester of load and limits, a model.

**Symptom.** 2 x 40 idle nodes on three cores were not ready after 90 s, with 89,000 changes of liveness. 2 x 10 were ready in 4 to 8 s.

**Cause.** Each timeout that suspects another node ignored the scheduling delay, and each expiry caused more work on the same cores: sweeps, elections, TLS handshakes, relayed calls,
hedges and probes of speed. The nodes' ticks were late for about 60% of the time, a third of all dials timed out, and replies took up to 14 s.

**Fix.** A node adds up the delays of its own ticks. Twice the sum beyond 0.8 s, at most 1.8 s, extends all those timeouts, through `Transport.ExtendTimeout`. The sum decays by 50 ms per second,
and a pause of 2 s or more counts as 0.8 s, so one pause extends nothing. Such a node also measures no other node's speed. With that and [PG1](idle-cores-outside-the-affinity-mask.md),
the tester's script passed in 2 of 2 runs, with the cluster ready after 51 and 62 s. Most of that time is the work of the start, such as 25,000 handshakes.

**Failed attempts.** An extension of 2.5 s for the heartbeats inside a site alone left 50,000 changes in 60 s. Without the extension of sweeps, the nodes exchanged 10,000 heartbeat messages per second.

**Tests.** `TestNodesThatShareACoreDoNotKeepReportingEachOtherAsDown` and `TestNodesWithASchedulingDelayFindEachOtherUp` run three nodes one at a time.
`TestFailuresAreDetectedDespiteASchedulingDelay` and `TestOnePauseAndAnEndedSchedulingDelayExtendNoTimeout` bound the cost.

**Cost.** During such a delay and for up to 18 s after it, a node finds a silent node down after up to 2.2 s, and its election timeout is up to 2.5 to 5 s. A killed process is still found at once.
If most of a site is delayed, its verdict on the other takes up to 3 s, or 4.5 s while it has no call there. The first delay after a quiet time still causes false changes of liveness.

**Open again.** The script failed in two later runs on `a2993bb7`, with 13,000 changes of liveness in the first, and in one on `21b7c7af`. Each ran beside other stress scripts. So the fix only narrows the bug, and no further one was tried.
`TestFirstSchedulingDelayChangesNoLiveness` shows the false changes that remain, which are the likely cause, and may fail. It does not start 80 nodes.
