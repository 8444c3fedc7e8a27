# QA1, QB3: a node with a spooled audit record crashed at its start during an outage

**Found by** two independent testers, models, each in a recorded history under random faults. It is a bug of the [freshness rounds](../freshness-rounds.md); release 0.3 does not have it.

**How it showed.** With site b down, an operator's command left its record in the audit spool. The node then panicked about 2 s into 7 of 8 restarts beside a slow neighbor, and into 1 of 8 on busy cores.

**Cause.** The node published its coordinator up to 250 ms before it had created the freshness checker, which confirms each `single_site` write. The spool's delivery used the coordinator in that time.

**Fix.** A confirmation fails with `starting` until the checker exists, and the delivery repeats. Publishing the coordinator later would not cover the tenant service, which needs it before the checker can be built.

**Test.** `TestNodeWithASpooledAuditRecordStartsInAnOutage` panics without the fix. The finder's script passes.

**Cost.** None.
