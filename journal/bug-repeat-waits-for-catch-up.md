# TC2: the repeat of an unanswered create gets 503 for a whole catch-up (open)

**Found by** an independent tester of grants, a model.

**How it showed.** The witness was paused, the link was cut, and site b was killed with unanswered creates. Site a accepted a bulk send and then took over. After b's return,
the first repeats of 20 keys got 503 at both sites for about 30 s. No answer was wrong.

**Cause.** Site b has abandoned such a create, but holds it until it ingests the `Takeover`, which lies behind the backlog. `decideCreate` finds it, also for a's lookup, and the answer waits for its finality.

**Why it is open.** Two changes were considered, and neither was implemented.

- Site b voids its abandoned creates above a confirmation's `PeerWatermark`, and denies their keys. That is a new replicated transition that deletes steps, and it must agree with the later `Takeover` on id epochs. Both models need it first.
- Site a creates the key without a lookup, as while b is absent. But b is running, and may accept the same key after its `Detach`, where the `Takeover` voids nothing. That makes two envelopes.

**Test.** `TestUnansweredCreateIsRepeatedWhileTakeoverIsBehindBacklog` is expected to fail.
