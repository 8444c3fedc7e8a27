# An abandoned command applied later

N8 and K25. Found by an independent tester of the operator's tools, a model.

**Symptom.** A decommission or fence waited at a paused node, and applied after its cancellation.

**Cause.** A request had no deadline.

**Fix.** The command line and the Go client obtain a deadline on the node's clock, and send it with each operator's write
(`internal/commanddeadline`). The node checks it on arrival and before each proposal to the site map. After an unanswered attempt the sender waits
until the deadline has passed.

**Test.** `TestAbandonedFenceDoesNotApplyLater` and `TestExpiredCommandChangesNoMap` fail without the fix.

**Rerun.** The tester's script passes for a decommission and for a fence.

**Cost.** One more round trip per operator's write, which counts as a 400 in the metrics, and up to 5 s after an unanswered attempt. A request without
the header, as from `curl` or an older client, can still apply late. So can that of an interrupted command, for 5 s.
