# AV6: an error of the callback made `SendBulk` forget its `single_site` receipts

**Found by** an independent tester of the Go client and the CLI, a model, who read the code. A test with a mock server confirmed it.

**How it showed.** The callback returned the `invalid_request` of another call. The next `SendBulk` with the same key requested the rows again, which can make second envelopes at the other site.

**Cause.** The client took every `invalid_request` for the server's answer that row 0 is lost.

**Fix.** An error of the callback never counts as that answer, also while earlier receipts are delivered again.

**Test.** `TestCallbackErrorOfAnotherRequestKeepsTheSingleSiteReceipts`.

**Cost.** None.
