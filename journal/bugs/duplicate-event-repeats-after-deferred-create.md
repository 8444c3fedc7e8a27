# JV2: a `duplicate` event came again after a deferred create

**Found by** an independent tester of the fix of [JM1](duplicate-event-repeats.md), a model.

**Symptom.** A consumer read at both sites in a cut in which site b had abandoned creates. In the catch-up it got 10 `duplicate` events at site a, and the same 10 after a page at site b.

**Cause.** The unchecked range spans all unchecked creates of a log, which assumes that they are delivered in the order of their positions. A deferred create and a new one extended it over creates that were checked.

**Fix.** A log's unchecked range is checked only once the cursor has no deferred range with creates in that log.

**Cost.** Such a cursor gets its `duplicate` events after the deferred creates.

**Test.** `TestDuplicateIsReportedOnceAfterADeferredCreate`.
