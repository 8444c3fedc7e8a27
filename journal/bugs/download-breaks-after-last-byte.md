# AU10: a download that broke after its last byte failed

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model, from the code.

**How it showed.** With a mock that aborts a chunked response after the last byte, the client asked for an empty range and returned 416.

**Cause.** The client resumed without knowing that nothing was left.

**Fix.** A complete range ends the call, and so does a 416 after some bytes. `DownloadFile` still checks the hash.

**Test.** `TestDownloadThatBreaksAfterItsLastByteSucceeds` fails without the fix.

**Cost.** None.
