# GO13: The status is healthy while the file channel is stalled

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** With `hold bulk`, every upload got 503 for 60 s, and the status had no finding.

**Cause.** No input of the status followed the file transfers.

**Fix.** Each link records the start of its first unanswered write. If that is over 5 s ago, the node is up and no peer node has answered a write meanwhile, the sample probes the same channel. A failed probe gives the critical finding `file_channel_stalled`. The record alone would outlast the fault, and the probe alone would fail on a saturated link.

**Tests.** `TestStalledFileChannelIsACriticalFinding`. The tester's script passes.

**Cost.** A sample takes 0.5 s during a stall. The finding needs a failed upload, and has no metric. The uploads still fail: see [GO13b](uploads-fail-beside-stalled-file-channel.md).
