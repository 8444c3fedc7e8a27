# CI1: an unknown file got 503 while a node joined

**Found by** CI on f802fe7, on an overloaded machine. `TestGrowingAndShrinkingFailsNoRequest` had seven failed requests of three kinds.

| Answer | Cause | Fix and test |
| --- | --- | --- |
| `no copy of file can be reached`, 3 times, while nodes were added | A node counts as up before its file service runs. It has not reported its stray files, so a search asks it, and its failure made the search inconclusive. | A request repeats an inconclusive search for 2 s. `TestUnknownFileIsNotFoundWhileANodeJoins` fails without that. |
| `site a cannot tell whether an envelope lists the file`, twice | From the code: each call to the other site was abandoned after 1 s, so a search that took longer failed on every node. | Earlier calls continue for the whole 3 s. `TestPeerSearchMayOutlastAnAttemptTimeout` tests the new function. |
| `timeout` and `no_quorum`, once each | Nodes of both sites were reported down at that moment, and the requests waited over 3.6 s. | None. |

**Reproduction.** A build that delays each write of a small state file by 400 ms showed the first kind in 1 of 2 runs on two cores, and logged `no handler for method` and
`node is unresponsive` for the joining nodes. That run also had one `outcome_unknown`. With the first fix that build passed 4 of 4 runs.
With all 12 nodes on one core of a busy machine, and before the second fix, the test failed with requests that timed out after 3 to 4 s.

**Cost.** If a file stays uncertain while both sites answer, its 503 comes 2 s later.
