# U5: what else fell short in the unreleased recovery code

**Found by** the model that wrote that code. These are observations.

| Shortfall | State |
| --- | --- |
| The checker skipped slowed nodes; a base was sent several times; a test used an unreleased PDF library | Gone with the [removed features](../removed-features.md) |
| One silence of 4.7 s and one early "node down" in 21 random seeds | Not traced. See K37 and K27. |
| About one request in 20,000 on virtual machines waits 1.1 s, also with `05315de` | Not reproduced on one machine; see below |
| `in_sync` is reported while the witness is unreachable | Unchanged. The state describes the data, and `witness_reachable` the witness. |
| One random, well-formed id in 32,768 gets 503 instead of 404; restoring all data directories needs `site recover` | Costs of the recovery rules, which the manual states |
| The whole suite has not run on 2 cores | Still so |

## Slow requests

The checker was silent about any wait below 4 s. It now lists each request that was silent for over 1 s without a recorded fault, with its wait for a
connection and its `X-Request-Id`, and keeps the logs. That also works with `--cluster`, and tells a lost SYN from a wait in the node.
`TestReportNamesSlowRequestsThatNoFaultExplains` and `TestSlowRequestHasItsConnectDurationAndAnswerID` test it.

Two runs without faults, on 3 nodes per site at 100 tasks/s, on a shared machine with a load average of 250 to 500:

| Data directories | Duration | Operations | Silent for over 1 s |
| --- | --- | --- | --- |
| The shared disk | 100 s | 53,117 | 1,209, up to 2.7 s. They began in 24 distinct seconds, none waited over 17 ms for a connection, and the nodes logged slow requests |
| tmpfs | 120 s | 76,659 | 0 |

So the slow requests here most likely wait for the disk. The wait on virtual machines, which no node logged, did not appear, although its rate predicts about
four. Its cause is still unknown, and finding it needs those machines.

`TestNoRequestWaitsForASecondWithoutAFault` sends 1,000 writes to a virtual cluster without a fault. It may fail, but passed 9 of 9 runs, so it does not show the bug. It could find a timer in the nodes, but no wait in a kernel or a network.
