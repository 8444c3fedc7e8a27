# JH1: a second call with one key made another envelope after a `single_site` receipt

**Found by** an independent tester of recorded histories, a model.

**Symptom.** In a link cut, the first of two overlapping calls got a `single_site` receipt from site a. The client then lost its route to that site, and sent the second call to site b without a header. Both succeeded, with different ids, also under `StrictAfterUnknownOutcome` and for a bulk send.

**Cause.** `trackWrite` forgot a key after any success, although only one site had the envelope.

**Fix.** The client remembers the sites of the `single_site` receipts of its last 10,000 such creates and bulk sends, and reports them as it does an attempt with an unknown outcome.

**Cost.** Memory for those keys. Such a repeat waits with `key_in_doubt` while it reaches only the other site.

**Test.** `TestCallAfterASingleSiteReceiptReportsThatSite`. The tester's script passes, also with `--bulk`.
