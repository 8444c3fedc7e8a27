# GO13b: Uploads fail while only the file channel is stalled

**Found by** an independent tester of the operator's tools, a model, as part of [GO13](status-misses-stalled-file-channel.md).

**Symptom.** If the connections for files stall while the others pass, uploads answer 503 at both sites for as long as that lasts. A complete cut would accept them.

**Cause.** The verdict on the other site follows the heartbeats and the MTU check, which both use the control channel.

**Fix.** None; the bug is open, and the status reports the state. One way was built, and two were examined on paper.

| Way | Objection |
| --- | --- |
| Count the stall as a cut, by sending the MTU check on a connection for files | `hold bulk` is documented to stall only files, and over 30 test files rely on that for an unbounded time. They need another fault first. |
| After 30 s without a reply, send the written files on the connection for snapshots | Built and undone. The upload and a create got `two_site` after 31 s. But the history checker reported `other_site_confirms` for both, since the fault means that no file crosses. And that connection has no guard against a write that the network delays beyond the delete of its file. Reads and the backlog stayed stalled. |
| Answer uploads with `single_site` | The other site can be reached, and a create would still wait at its gate. |

**Tests.** `TestUploadsContinueBesideAStalledFileChannel` is expected to fail.
