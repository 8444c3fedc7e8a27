# HC8: over HTTP/2, one tenant's slow client made a node throttle another

**Found by** an independent tester of the clients, a model.

**Symptom.** One tenant sent 11 views per second whose JSON came 400 ms after the headers. Another tenant's downloads fell from 100 to 38 MB/s, and 30% got 429. Over HTTP/1.1 none did.

**Cause.** A small body is read by its declared length. HTTP/1 returns `io.EOF` with the last bytes, and HTTP/2 only to a further read. So the body never counted as finished:
the client's delay became the step's latency, and a slow request never took its permits back. Multipart bodies are read to their end, and were not affected.

**Fix.** The read that reaches `Content-Length` finishes the body. In the tester's script 0 of 4,955 downloads then got 429.

**Test.** `TestSlowBodyEndsWithItsLastByte` fails for JSON without the fix.

**Not examined.** The latency still includes the write of the response, so a client that reads a large `return=representation` slowly may have the same effect.
