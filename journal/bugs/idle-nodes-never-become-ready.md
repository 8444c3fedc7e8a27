# GT9: many idle nodes on few cores never become ready

**Found by** an independent tester of load and limits, a model.

**Symptom.** 2 x 40 idle nodes on three cores were not ready after 90 s, with 89,000 changes of liveness. 2 x 10 were ready in 4 to 8 s.

**Cause.** That of [K37](late-verdict.md): the timeout of a heartbeat ignores the scheduling delay, and the reactions to each verdict add to that delay.

**Open.** No fix has been tried. Planned rule: A timeout that grows with the node's own scheduling delay, and batched reactions to liveness.

**Test**, expected to fail. `TestNodesThatShareACoreDoNotKeepReportingEachOtherAsDown` runs three nodes one at a time with signals, and counted 22 further changes in two rounds. It shows the false verdicts, not the load that they cause.
