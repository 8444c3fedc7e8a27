# JT1: a bulk void stores its metadata on each row without a limit

**Found by** reading, a model, and then shown by a test.

**Symptom.** A void with 26 KB of metadata was stored on each of 3,007 rows, which a bulk send refuses. With 100 KB and 100,000 rows, a few small requests would write 10 GB to every replica.

**Cause.** The limit of the shared members was only in the parser of the bulk send.

**Fix.** From cluster version 6 the void has the same limit. No row count is stored, so a pass with more than 4.7 KB of metadata lists its rows before it voids any.
The first attempt counted for only a second, which caused [JN1](bulk-void-refuses-after-voiding.md).

**Test.** `TestMetadataOfAVoidHasTheLimitOfSharedMembers`.

**Cost.** Release 0.3 accepted such a void.
