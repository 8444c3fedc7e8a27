# PD4, PN2: an early refusal over HTTP/2 hung Java's client

**Found by** an independent tester of the clients, a model. Release 0.3 has it too.

**Symptom.** An upload of 400 KB with an expired token never returned in the `HttpClient` of Java 17, and curl 7.88 lost the problem document in 38 of 50 requests.

**Cause.** net/http resets a stream whose handler returns before the end of the body. RFC 9113 allows that, but both clients mishandle it. Only the HTTP/1 server discarded the rest of a body.

**Fix.** The HTTP/2 server sends the response, and discards the body until it pauses for 0.5 s. After a status such as 401 it must also average 16 KiB/s.
The first version had the total limit of HTTP/1 for those, 3.8 s. An independent tester of the fix, a model, then hung Java with 6 MB at 8 Mbit/s (PN2).

**Rejected.** Discarding before the response, which delays the refusal of a large body. And the pause of HTTP/1, 3.8 s: Go's client stops its body on an error, and then waits for the end of the stream.

**Cost.** For such a client an early refusal of a body over 256 KiB ends 0.5 s later. A Java client that pauses for longer can still meet the reset.

**Tests.** `TestHTTP2StreamIsNotResetWhileItsBodyArrives`, `TestHTTP2RefusalEndsIfTheClientStopsItsBody`, `TestHTTP2DiscardsASteadyBodyButNoTrickle`.
