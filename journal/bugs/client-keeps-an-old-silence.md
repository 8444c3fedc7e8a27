# NI8: the Go client gave up a request at a node that had just answered

**Found by** the test suite. The code is that of release 0.3.

**Symptom.** `TestHAProxyServesThroughUnreadyNodes` saw a second attempt of a slow create, in 14 of 120 concurrent runs.

**Cause.** The client's first request came before HAProxy listened, and the failed probe marked the node as silent. Only another probe cleared that mark, and probes are 250 ms apart.
So a request that took over 150 ms was canceled, although the node had answered meanwhile.

**Fix.** Any response clears the mark. The unchanged test then passed 200 of 200 such runs.
