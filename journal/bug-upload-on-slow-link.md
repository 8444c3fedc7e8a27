# N48: a large upload timed out on a slow link

**Found by** an independent tester of the environment, a model.

**Symptom.** An upload of 5 MB got 503 `timeout` on every attempt on an idle link of 8 Mbit/s.

**Cause.** Bytes on their way to the peer site were no progress. Later work counted acknowledged segments, which fixed that case. But a stream's first MiB has no
acknowledgements, so one upload still failed at 2 Mbit/s, and two of three simultaneous ones needed retries at 8 Mbit/s.

**Fix.** Behind a queue of 256 KiB, the first segments are acknowledged too. For an upload over 1 MiB, each acknowledgement of a segment ahead of it is progress.

**Rerun.** `slow-link-upload.py` passes at the first attempt with `--mbit=2`, and with `--clients=3`.

**Still open.** With `--clients=9`, all nine uploads got 503. The senders judged their partners unresponsive, probably because probes waited in the link's queue,
and later streams were no longer open at the receiver, whose idle timeout is 10 s. A repeat sends the whole file again. In another such run, and with 18 clients at 20 Mbit/s, a client gave up after 60 s without an answer.

**Cost.** One small call per 128 KiB behind such a queue. On an overloaded link, an upload over 1 MiB can wait much longer for its answer.

**Tests.** `TestLargeUploadCompletesOnSlowLink`. `TestSimultaneousLargeUploadsDoNotTimeOut` is expected to fail.
