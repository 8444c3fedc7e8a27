# AW3: after an error of its callback, `SendBulk` duplicated the rows whose receipts it had not read

**Found by** an independent tester of the HTTP API, Go client and CLI, a model, on `831c0a4`.

**How it showed.** Site a was cut off from site b and the witness during a send of 12,000 rows, and the callback failed at result 8,000. Site a was killed, and the same client repeated the call.
Site b took over, and created 1,569 and 1,025 rows again in two runs.

**Cause.** The client closed the response at the callback's error, so it did not remember the later `single_site` receipts.

**Fix.** Once a response has had a `single_site` receipt, the client reads it to its end without calling the callback again, and remembers those receipts.

**Test.** `TestSingleSiteReceiptsAfterACallbackErrorAreRemembered` fails without the fix. The tester's script passed twice.

**Cost.** During an outage, an error of the callback no longer stops the site from creating the remaining rows of the request, and the call returns later. Cancellation still stops it.

**Limit.** A canceled call loses its unread receipts, as a broken connection does. So does a callback that fails before the first `single_site` receipt: reading on in that case too would keep a callback from stopping any send.
Both are the [documented duplicate](../../docs/api.md#repeating-a-create-at-the-other-site).
