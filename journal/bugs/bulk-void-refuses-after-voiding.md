# JN1: a bulk void answers 413 after it has voided rows

**Found by** an independent tester of budgets, a model. The fix of [JT1](bulk-void-multiplies-metadata.md) caused it.

**Symptom.** A void with 6 KB of metadata voided 34,000 of 40,000 rows, and then ended with a final 413.

**Cause.** The count of the rows gave up after one second and accepted the request. A later page then refused it. The fix's own test asserted that.

**Fix.** The count continues in the cursor until it has an answer, and only the count refuses. A request that voids ends early, without an error, once it has stored as much metadata as a bulk send could.

**Test.** `TestMetadataOfAVoidHasTheLimitOfSharedMembers`, case `slowList`. The tester's script passes.

**Cost.** With over 4.7 KB of metadata, the first answers of a large void report no progress.
