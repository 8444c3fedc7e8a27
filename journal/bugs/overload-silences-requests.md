# GT8: under overload a request is silent for over 4 s

**Found by** an independent tester of load and limits, a model.

**Symptom.** At 6,000 actions/s on 2 x 16 nodes, without a fault, the longest silences were 4.5 and 4.9 s.

**Cause.** That of [OV1](../minimum-window.md) and [K37](late-verdict.md): the minimum window of each node admits a queue that grows with the number of nodes, and a process on saturated cores sends its timeout late.

**Open.** No fix has been tried. Planned rule: A minimum window that the nodes share.

**Test**, expected to fail. `TestOverloadOfManyNodesAdmitsNoRequestThatWaitsBeyondItsTimeout` simulates the admission of 32 nodes, whose p99 is 8.6 s. K37's `TestSchedulingDelayAtRequestTimeoutCausesNoLongSilence` shows the late timeout.
