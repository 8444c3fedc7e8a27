# TR1, TR2: with TLS, a resumed node still ran abandoned creates

**Found by** an independent tester of the fix of [TM1](large-create-hides-its-age.md), a model, on `70d0271`.

**How it showed.** With the steps of [AV3](paused-site-keeps-create.md), the node resumed within 0.5 s after its clients had given up. HTTP/1.1 duplicated 9 to 16 of 20 keys (TR1), and HTTP/2 about all of 150 (TR2).
That needed a site that was also cut off from the witness, which is the documented case. With the witness in reach, HTTP/2 duplicated none of 300.

**Cause**, by the code. TR1: the close alert of TLS is data, so the request looked new. TR2: the handlers start before the node has read the resets that are queued behind the requests.

**Fix.** With TLS, a closed connection refuses the create at any age.

**Test.** `TestCreateOfADisconnectedTLSClientIsNotAppliedAtAnyAge`.

**Cost.** A TLS client that half-closes its connection cannot send a create with a key.

**Still open.** TR2. A wait for the resets, as operators' requests have, would add 100 ms to every create over HTTP/2. It was not tried.

`TestCreatesThatWereResetDuringAPauseAreNotAppliedOverHTTP2` shows TR2, and may fail: in its first run the server applied 57 of 80 canceled creates.
