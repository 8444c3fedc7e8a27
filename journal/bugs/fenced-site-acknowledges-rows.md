# A fenced site acknowledged rows of a bulk send

N4. Found by an independent tester of the operator's tools, a model.

**Symptom.** After `site fence a`, site a acknowledged about 44,000 further rows as `single_site`. The rebuild destroyed them.

**Cause.** Only the node that received a request checked the mode, and only at its start.

**Fix.** The shard's leader checks the fence whenever it evaluates an operation, and before each `single_site` answer. The checker no longer excuses
an envelope that exists only at a fenced site.

**Test.** `TestFencedLeaderOrdersNoStep` and `TestStepInFlightAtAFenceGetsNoReceipt` fail without the fix.

**Rerun.** The tester's script passes: 993 rows were `two_site`, 48,975 `fenced` and 32 `outcome_unknown`.

**Cost.** A request in flight at a fence gets 503. A fenced site expires no envelopes.
