# JM2: a cut during a catch-up left the creates in flight refused at both sites

**Found by** an independent tester of the fix of [AV3](paused-site-keeps-create.md), a model.

**Symptom.** Site a had ingested a doubtful takeover, and the link was cut before the backlog had crossed. All 32 creates in flight got 503, and the appended ones were refused until the cut ended.

**Cause.** With an open mirror, that fix took the witness's refusal of a grant as proof of a new takeover. A doubtful takeover bars every `Detach` until the `Resync`, also after it was ingested.

**Fix.** With an open mirror, a site abandons its creates only if the witness has a takeover that names its open `Detach` as barred.

**Cost.** A second takeover that is itself doubtful is not recognized, so a paused site then keeps its creates, as in release 0.3.

**Test.** `TestOnlyATakeoverThatIsNotIngestedAbandonsCreates`. The tester's script passes.
