# AT3: over HTTP/2 the Go client canceled its own moving uploads

**Found by** an independent tester of the API and the clients, a model.

**How it showed.** Of eight parallel uploads of 2 MB over 2 Mbit/s, four to six failed with "request stalled". Over HTTP/1.1 none did.

**Cause.** The watchdog ignored the progress of a shared connection, and its probe waited on that connection behind the bodies. So the node counted as silent.

**Fix.** A node is not silent while the attempt's shared connection moves at least eight segments between two checks. The idle timeout still counts only the attempt's own bytes.

**Tests.** `TestRequestBehindAnotherUploadOfItsHTTP2ConnectionIsNotAbandoned` fails without the fix. `TestProbesOfAnHTTP2ConnectionDoNotKeepASilentNode` guards the failover. The tester's script now passes.

**Cost.** Over HTTP/2 a paused node is left only once its socket buffers are full or the other requests have stopped sending.

**Not used.** Counting any segment: the kernel of a paused node acknowledges the probes themselves.
