# JE2: in a one-way cut, the feed lacked a create that its site had acknowledged

**Found by** an independent tester of the fix of [GK3](undecided-step-stops-isolated-feed.md), a model, as an undiagnosed lead.

**Symptom.** Without the witness, and with the link cut only from site a to site b, 1 of about 570 creates with a receipt from site a was missing from its feed until the cut ended.

**Cause.** Site a still mirrored site b's entries, and answered a repeat from such a create. Its row lay in the peer's log behind an undecided step, and the fix of GK3 passed that step only for the site's own log.

**Fix.** After the merge has stopped, a detached site also delivers the next rows of the peer's log, up to the first whose envelope has an undelivered step or a purge. That needs no range in the cursor.

**Cost.** None. Rows behind that first one still wait.

**Test.** `TestSiteDeliversMirroredCreatesBehindAnUndecidedStepInAOneWayCut`. The tester's script then had no undelivered create in 3 runs.
