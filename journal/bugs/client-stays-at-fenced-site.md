# A fenced site, and time that was no failure (N31)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** 60 of 60 `UploadStream` calls failed at a fenced site. `feed --follow` exited at the third node crash, and a long upload never reached the second site.

**Cause.** A 503 changed nothing in a node's health. The retry timeout ran during healthy long polls and moving uploads.

**Fix.** A 503 starts a probe, and `fenced` makes the client avoid the whole site. A long poll that has waited restarts the retry timeout, and upload time is subtracted.

**Tests.** `TestCallsLeaveAFencedSite`, `TestOnlyALongPollThatWaitedRestartsTheRetryTimeout`, `TestMovingUploadDoesNotUseUpTheRetryTimeout`. Each fails without the fix.

**Rerun.** `retries_only_at_fenced_site.py`, `follow_exits_on_third_failover.py` and `long_upload_never_fails_over.py` pass. So does
`upload_stream_stays_at_fenced_site.py`, where the first of 60 calls fails because its stream cannot be repeated.

**Cost.** A call that keeps uploading can outlast `RetryTimeout` many times.
