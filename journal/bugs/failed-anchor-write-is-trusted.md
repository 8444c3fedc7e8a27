# JR1: an anchor that had missed a write still counted as proof

**Found by** a reviewer of the [former voters](../former-voters.md), a model, by reading. Another model reproduced it with injected write errors; it was not shown on processes.

**Symptom.** The write of a detachment to the anchor file fails, as on a full configuration volume. After a wipe the node's proof is `Complete`, so a shard stops waiting for envelopes that only its disk had.

**Cause.** The error was only logged. That was right while an anchor could only convict a disk, but it has since become a proof that nothing is missing.

**Fix.** After any failed write or sync, the file gets a stamp that marks it as incomplete, which `trust_anchor_after_reboot` does not override. If that write fails too, the file is deleted.
The next start then counts as one after a power loss.

**Rejected.** Allocating the sparse file covers neither I/O errors nor a file system that copies on write. Deleting the file at once would drop its evidence of earlier lost disks.

**What remains.** On a volume that has become read-only, the file can be neither marked nor deleted, and the node logs an error that asks for its deletion. It proves nothing while it stays read-only, or after a reboot.

**Cost.** A lone site whose anchors have failed can need `site recover --confirm-newest-disks` after a kill.

**Test.** `TestAnchorThatMissedADetachmentProvesNothingAfterAWipe`.
