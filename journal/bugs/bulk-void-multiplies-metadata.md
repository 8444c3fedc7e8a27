# JT1: a bulk void stores its metadata on each row without a limit

**Found by** reading, a model, and then shown by a test.

**Symptom.** A void with 26 KB of metadata was stored on each of 3,007 rows, which a bulk send refuses. With 100 KB and 100,000 rows, a few small requests would write 10 GB to every replica.

**Cause.** The limit of the shared members was only in the parser of the bulk send.

**Fix.** The void has the same limit. It stores no row count, so a first request with more than 4.7 KB of metadata lists rows for up to a second before it voids any. Each later page checks the count again.

**Test.** `TestMetadataOfAVoidHasTheLimitOfSharedMembers`.

**Cost.** Release 0.3 accepted such a void. If the count takes over a second, the 413 comes after some rows are voided; a repeat with less metadata finishes the rest.
