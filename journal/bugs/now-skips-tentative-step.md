# N16: `cursor=now` skipped a signature in flight

**Found by** an independent tester of the record channel, a model.

**How it showed.** A read after the cursor showed version 1, and the feed never delivered version 2. No fault was needed.

**Cause.** The cursor was the end of the log, with its tentative steps.

**Fix.** The leader answers once the tenant's last step is final.

**Tests.** `TestFeedEndSkipsOnlyFinalSteps` fails without the fix. The tester's script passes: 0 of 40 reads were older than the cursor.

**Cost.** `now` waits for a round trip while the tenant has a step in flight.

**Rejected.** Stopping at the confirmed position: the other site may already have acknowledged a later step.
