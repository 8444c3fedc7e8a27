# HP2: a slow repeat for a purged envelope lost its connection instead of getting 410

**Found by** an independent tester of the fix of [HE4](refused-inline-files-delay-erasure.md), a model. That fix caused it, so no release has it.

**Symptom.** A client that sends its whole body before it reads repeated a multipart create after the purge. If the transfer took well over 3.8 s, each attempt ended in a broken pipe.

**Cause.** The node now answers before it reads the part. Except after a 429, the HTTP/1 server discarded the rest of a body for only one body timeout in all.

**Fix.** After 410, and after 403, which a quota answers just as early, the timeout applies to each read, as it does for an admitted request. The finder's script gets 410.
An early 503 keeps the short limit: a transport error is just as retryable, and lets the client try another node sooner.

**Test.** `TestPermanentRefusalReachesAClientWithASlowBody`, which fails without the fix for both statuses.

**Cost.** Such a client keeps its connection as long as it keeps sending. The connection counts as idle for the connection limit.

## JU5: 404 and 409

An independent tester of the upgrade, a model, found the same over a quota, where a multipart action gets its envelope's 404 or 409 before its part is read. Both statuses now have the same rule, and the test covers them.
