# TR1, TR2: with TLS, a resumed node still ran abandoned creates

**Found by** an independent tester of the fix of [TM1](large-create-hides-its-age.md), a model, on `70d0271`.

**How it showed.** With the steps of [AV3](paused-site-keeps-create.md), the node resumed within 0.5 s after its clients had given up. HTTP/1.1 duplicated 9 to 16 of 20 keys (TR1), and HTTP/2 about all of 150 (TR2).
That needed a site that was also cut off from the witness, which is the documented case. With the witness in reach, HTTP/2 duplicated none of 300.

**Cause**, by the code. TR1: the close alert of TLS is data, so the request looked new. TR2: the handlers start before the node has read the resets that are queued behind the requests.

**Fix.** With TLS, a closed connection refuses the create at any age.

**Test.** `TestCreateOfADisconnectedTLSClientIsNotAppliedAtAnyAge`.

**Cost.** A TLS client that half-closes its connection cannot send a create with a key.

## TR2

A model that had not written the argument of [AV3](paused-site-keeps-create.md) checked whether it covers TR2. It does not: the reset is already in the node's socket, so the node can tell this request from a waiting one.

**Fix.** Before a node checks whether an HTTP/2 client is still there, it waits until the connection's reader has processed every byte that the kernel had received. That also covers bulk voids and holds.

**Rejected.** A fixed wait of 100 ms delays every create, and is too short for a starved node.

**Cost.** Two system calls per such request, and the time to read the frames behind it. After 2 s the answer is 503.

**Test.** `TestCreatesThatWereResetDuringAPauseAreNotAppliedOverHTTP2`. Without the wait, the server applied 57 to 79 of 80 canceled creates; with it, none in 20 runs.
