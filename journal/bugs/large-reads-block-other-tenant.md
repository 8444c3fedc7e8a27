# JN3: one tenant's reads of a large envelope held up another tenant's

**Found by** an independent tester of budgets and the file channel, a model. The fix of [K15](damaged-file-answers.md) caused it.

**Symptom.** While 300 connections read an envelope of 256 MiB, another tenant's read of 34 MiB took 9 s.

**Cause.** The batches of all long checks waited for a node's eight slots in one queue, and each reader took its own.

**Fix.** Each tenant has eight slots. The readers of one record share a batch that began after their requests, and so its slot.

**Tests.** `TestLongCheckWaitsForNoOtherTenant` and `TestSharedCheckOutlastsTheRequestThatBeganIt`. In the tester's script the other tenant's read takes at most 0.09 s.

**Cost.** A node's long checks are bounded per tenant, and no longer in total.
