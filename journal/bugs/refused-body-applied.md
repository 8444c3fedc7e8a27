# N18: a signature that got 400 was applied

**Found by** an independent tester of the API, a model.

**How it showed.** A chunked multipart signature with an invalid trailer got 400 while its step timed out. The step then sealed the envelope.

**Cause.** The multipart reader stopped at the final boundary, so the request was submitted. The body's error then replaced the store's 503.

**Fix.** The body is read to its end first, and its error never replaces that of a submitted write. A small JSON body no longer drops an error that arrives with its last bytes.
A reading of the coordinator, the router and the shard found no further path, and so missed [HI1](voided-step-rejected.md).

**Tests.** `TestRequestWithInvalidTrailerIsRefusedBeforeItIsSubmitted` fails without the fix. The tester's script passes.

**Cost.** None known.
