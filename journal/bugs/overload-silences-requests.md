# GT8: under overload a request is silent for over 4 s

**Found by** an independent tester of load and limits, a model.

**Symptom.** At 6,000 actions/s on 2 x 16 nodes and three cores, without a fault, the longest silences were 4.5 to 5.1 s. Almost no action of the load succeeded.

**Cause.** The [minimum window](../minimum-window.md) of each node admits a queue that grows with the number of nodes. All requests then shared the cores until they timed out, and the 503 was late.

**Fix.** The latency cannot tell a queue from a fixed delay, but a node's [scheduling delay](idle-nodes-never-become-ready.md) proves that its cores are saturated. While it has one:

- It admits the work that it has recently finished in 0.5 s plus four round trips, and at least 128 KiB.
- Once a request has waited for 1.5 s, newer ones go first. One that reaches the end of its wait gets 503 `timeout` instead of starting late. The rule for 429 is unchanged.
- A request's timeout is earlier by that delay, at most by 0.6 s. That keeps it above the inner waits of 3 s, whose answers name their cause.

| One run each, on three cores | Before | After |
| --- | --- | --- |
| The tester's script: longest silence; seconds until `in_sync` | 5.1 s; 10.3 | 3.8 and 3.9 s; 9.1 and 7.4, both without the earlier timeout |
| 2 x 16 nodes, 6,000 actions/s offered: successful actions per second | 0 in 11 of 14 seconds | 680 to 1,940 |
| 2 x 3 nodes, 8,000 offered: the mean of the last ten seconds | 3,140 | 3,130 |

**Tests.** `TestOverloadOfManyNodesAdmitsNoRequestThatWaitsBeyondItsTimeout` has a p99 of 2.2 s, against 8.6 s without the fix. Its simulation now gives the nodes the signal of a scheduling delay, and demands 90% of the capacity.
`TestSchedulingDelayCausesNoRefusalBelowCapacity`, `TestWaitDuringASchedulingDelayGivesNo429BelowTheMinimumDemand` and `TestSchedulingDelayAdvancesTheRequestTimeout` cover the rest.

**Cost.** On saturated cores and for up to 18 s afterwards, a request can get 503 after 2.4 s in the queue, or 3.2 s in all. If writes then take over 0.6 s for another reason, the window shrinks too.

**Open again.** The script failed in two later runs on `a2993bb7`, with silences of 4.2 and 5.6 s, and 11.7 and 15.1 s until `in_sync`, against limits of 4.25 and 10 s. It took 19.8 s on `21b7c7af`. Each ran beside other stress scripts.
No further fix was tried. K37's test, `TestSchedulingDelayAtRequestTimeoutCausesNoLongSilence`, shows that silence.

**Open: OV1.** With six nodes the simulation's p99 fell from 6.6 to 1.9 s, and its test demands 1 s. That needs a window of about 0.3 s, which a healthy write on busy machines can exceed. A saturated disk causes no scheduling delay, so its minimum window remains.
