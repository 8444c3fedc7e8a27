# A lost callback error, and reads after a return (N27)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** `SendBulk` returned nil with 999 of 1,000 receipts saved. After an early 401, a repeated `UploadStream` stored a file that lacked 32 KiB.

**Cause.** A read error of the response replaced any other error. And net/http goes on reading a request's body after it has returned the response.

**Fix.** Only the read error itself becomes a `NetworkError`. Every attempt with a streamed body ends its reads, and waits for one in progress.

**Tests.** `TestBulkSendReturnsTheCallbackErrorOfATruncatedResponse`, `TestUploadStreamDoesNotReadAfterItReturns`. Each fails without the fix.

**Rerun.** `bulk_callback_error_lost.py` and `upload_stream_reads_after_return.py` pass.

**Cost.** A refused upload returns only after the content's current `Read`.
