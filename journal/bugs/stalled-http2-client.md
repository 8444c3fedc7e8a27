# N41: an HTTP/2 client that stops reading is never disconnected

**Found by** an independent tester of the API, a model.

**How it showed.** One connection kept a node's download budget without end. The tester's script passed on 423ab7f, where tenants have separate shares, but the handlers still never ended.

**Cause.** A stream's write deadline only queues a reset, behind the blocked write to the socket.

**Fix.** `WriteByteTimeout` closes the connection.

**Test.** `TestHTTP2ClientThatStopsReadingIsDisconnected` fails without the fix. The script was not run again, since it no longer shows the bug.

**Cost.** None known.
