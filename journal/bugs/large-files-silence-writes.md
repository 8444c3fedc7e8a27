# PD1, PD2, PD3: silence beside large files

**Found by** an independent tester of the clients, a model. Release 0.3 has all three.

**Symptom.** `POST /v1/files` with 60 MB over a link of 40 Mbit/s was silent for 12 s after its body (PD2). So was a create, an import or a bulk send that named a large file which its site had to fetch or check (PD3).
A client that limited silence to 6 s, as the manual advises, never succeeded. Over HTTP/2 the Go client gave up every read that took over 10 s, although the node sent interim responses (PD1).

**Cause.** The fix of [K15](damaged-file-answers.md) gave interim responses to one handler, but any request's timeout restarts with progress that its client cannot see.
The Go client saw an interim response only as a TCP segment, which on a shared connection counts for no request.

**Fix.** Every request with a token or link, except a feed read, gets an interim response after 3 s of silence, until its response begins. The time of the body's transfer is no silence.
That includes operators: another tester's histories had `tenant set` silent for up to 7 s while its shards answered one by one.
The Go client counts each as progress. The Python example sends its body as a stream, because `urllib` applies its timeout to the whole of a byte string.

**Rejected.** Ending a write when an interim response fails, as a read does. A client that limits the total time would then restart a long fetch with each repeat.

**Cost.** One timer per request. A client that rejects an unrequested `100 Continue` now fails on such writes too, unless it sends `Sec-Fetch-Mode`.

**Tests.** `TestLongWaitOfAnyRequestIsNeverSilentFor4Seconds`, `TestLongCommandOfAnOperatorIsNeverSilentFor4Seconds`, `TestSlowBodyGetsNoInterimResponse`, `TestLongUploadContinuesWhenItsClientHasGone`, `TestInterimResponsesAreProgressOverHTTP2`.
