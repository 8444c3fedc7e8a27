# GO13b: Uploads fail while only the file channel is stalled

**Found by** an independent tester of the operator's tools, a model, as part of [GO13](status-misses-stalled-file-channel.md).

**Symptom.** If the connections for files stall while the others pass, uploads answer 503 at both sites for as long as that lasts. A complete cut would accept them.

**Cause.** The verdict on the other site follows the heartbeats and the MTU check, which both use the control channel.

**Fix.** None; the bug is open, and the status reports the state. The stall would have to count as a cut. That was not attempted: the fault tests use `hold bulk` to keep files back while records flow, so they need another fault first.

**Tests.** `TestUploadsContinueBesideAStalledFileChannel` is expected to fail.
