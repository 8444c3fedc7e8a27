# An abandoned command applied later

N8 and K25. Found by an independent tester of the operator's tools, a model.

**Symptom.** A decommission or fence waited at a paused node, and applied after its cancellation.

**Cause.** A request had no deadline.

**Fix.** The command line and the Go client obtain a deadline on the node's clock, and send it with each operator's write
(`internal/commanddeadline`). The node checks it on arrival and before each proposal to the site map. After an unanswered attempt the sender waits
until the deadline has passed.

**Test.** `TestAbandonedFenceDoesNotApplyLater` and `TestExpiredCommandChangesNoMap` fail without the fix.

**Rerun.** The tester's script passes for a decommission and for a fence.

**Cost.** One more round trip per operator's write, which counts as a 400 in the metrics, and up to 5 s after an unanswered attempt.

## Requests without the header

**Symptom.** A fence from `curl` that timed out at a paused node applied when the node resumed.

**Fix.** The kernel knows what the paused process missed (`TCP_INFO`). An operator's write is refused if its sender has closed the connection or reset the
HTTP/2 stream, on arrival and before each proposal. That also covers an interrupted command that has the header. Without the header, the deadline is 5 s after the
kernel last received data on the connection, and the node first waits 100 ms, because the reset of a stream is read only after its request.

**Rejected.** Requiring the header would break every script that follows the released docs. So would a redirect that carries the deadline, and `curl` without `-L` would exit 0.

**Test.** `TestAbandonedFenceWithoutDeadlineDoesNotApplyLater`, `TestCommandOfDisconnectedSenderIsNotApplied`, `TestCommandOnResetStreamIsNotApplied` and
`TestCommandThatWaitedInSocketIsNotApplied` fail without the fix.

**Cost.** 100 ms per operator's write without the header. A sender that half-closes its connection, as `nc -N` does, gets 503.

**What remains.** A proxy that holds a request without the header, delivers it after its sender has left, and keeps its own connection open, makes it apply late.
The node then receives the same bytes at the same times as for a new request, so only the header can tell the two apart.
