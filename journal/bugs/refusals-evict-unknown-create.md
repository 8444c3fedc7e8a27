# JH8: refused actions made the client forget a create's unknown outcome

**Found by** an independent tester of recorded histories, a model.

**Symptom.** Site a applied a create in a link cut, and the response was lost. After 10,500 actions had got 503, the same client repeated the create at site b without a header, and made a second envelope, also under `StrictAfterUnknownOutcome`.

**Cause.** One cache of 10,000 entries held every write with an unknown outcome, so the refusals of an outage flushed it.

**Fix.** The creates, imports and bulk sends that a site may have applied have a cache of their own, with 100,000 entries. The manual states that limit; `StrictAlways` needs no memory.

**Cost.** Memory for those entries.

**Test.** `TestRefusedWritesDoNotEvictACreateWithAnUnknownOutcome`. The tester's script passes.
