# HE1: behind HAProxy, SIGTERM cut a node's running requests

**Found by** an independent tester of the fixes of erasure and the clients, a model. The fix of GC9 had caused it.

**Symptom.** Uploads lost their connection 0.6 s after SIGTERM, not 25 s.

**Cause.** The node closed its listener at once. The next probe was refused, and HAProxy ends the sessions of a server that is down.

**Fix.** The listener stays open until the running requests have ended. New requests get 503 with `not_applied`, and only `/healthz` passes, so HAProxy drains the node.

**Rejected on paper.** A server timeout of 10 s in HAProxy instead would also end a slow upload that pauses, which HC4 allows for 61 s.

**Cost.** For up to one probe interval, HAProxy passes requests to a node that answers 503, where it used to redispatch them.

**Test.** `TestShutdownAnswersProbesUntilRunningRequestsEnd`. The finder's script passes.
