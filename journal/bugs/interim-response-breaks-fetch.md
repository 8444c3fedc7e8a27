# JN2: Node's `fetch` could not read a record whose check took 3 s

**Found by** an independent tester of budgets and the file channel, a model. The fix of [K15](damaged-file-answers.md) caused it.

**Symptom.** With a slow disk, every read failed with `SocketError: bad response`. Clients in Python, Java and Go, and curl, read the record.

**Cause.** The node sent an unrequested `100 Continue`, on which `fetch` closes its connection. Python's `http.client` skips no other status.

**Fix.** A request with `Sec-Fetch-Mode`, which `fetch` sends, gets `103 Early Hints`. Any other client that rejects the 100 can add that header.

**Test.** `TestFetchClientGetsEarlyHintsInsteadOfContinue`. In the tester's script every client reads the record, also through HAProxy.
