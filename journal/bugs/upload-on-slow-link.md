# N48: a large upload timed out on a slow link

**Found by** an independent tester of the environment, a model.

**Symptom.** An upload of 5 MB got 503 `timeout` on every attempt on an idle link of 8 Mbit/s. After the first fixes, nine at once still did.

**Causes.**

1. Progress was counted in acknowledged segments of 256 KiB. With nine connections on the link, one segment can outlast the 3.8 s of a request.
2. A probe that waited in the router's queue exceeded its 125 ms, so the partner counted as unresponsive, and the file was sent again to another.
3. The receiver dropped a stream after 10 s without a message, although the message was only queued behind other streams.
4. A request that ended discarded its queued bytes, and a repeat sent the whole file again.

**Tried before.** Acknowledging the segments of the first MiB too was enough for three uploads, but not for nine. It is removed.

**Fix.**

1. A stream over 1 MiB sends a probe behind its segments. Until that is answered, each byte received on the connection is progress; the receiving transport sends one twice per second.
2. Such a stream ignores a late probe while its connection has received a byte in the last 1.25 s.
3. The receiver's idle timeout runs only while the connection is silent, for at most 10 minutes.
4. A transfer whose body is stored outlives its request. Each upload over 1 MiB asks the peer site every second whether the file is there already.

With that, the Go client still gave up on the last of the test's twelve uploads, after 29.3 s. It cannot see the link, and doubles its limit twice over its repeats.
An attempt that cannot be repeated now gets the last of those limits at once.

**Rejected.** Interim 102 answers would show the progress to clients, but some proxies and HTTP libraries take them for the final answer.

**Rerun.** `slow-link-upload.py --clients=9` passes at the first attempt of each client. The last ends after 46 s; the bytes alone need 45 s.

**Cost.** An upload over 1 MiB leaves a paused partner after up to 1.25 s instead of 0.2 s. On a slow link it can wait long for its answer. A client that gives up before its body is read starts that file again.
The comparison between the sites may also fetch a file whose transfer takes over 10 s. The test's uploads took 47 s, where their bytes need 29 s.

**Tests.** `TestLargeUploadCompletesOnSlowLink`, `TestSimultaneousLargeUploadsDoNotTimeOut`, `TestRepeatedUploadUsesTheTransferOfAnEarlierAttempt`.
