# GF10: a write that was delayed beyond the grace period revived a deleted file

**Found by** a developer, a model, who tried the limits that the manual of release 0.3 admitted.

**Symptom.** With a grace period of 8 s, a3 was paused, 12 files were uploaded, and cleanup deleted them. After a3 resumed, both sites served all 12 for 8 s. A cut between a3 and the rest of its site did the same in virtual time.

**Cause.** The write waited in a socket or in the network. Its receiver stamps the upload time, so it counted as an upload inside the grace period, which alone is a proof.

**Fix.** A node whose check of each second has not run for half of the grace period, and at least 3 s, refuses writes and renewals for 2 s, as a replica and as the sender of a quorum write.
Every third of the grace period, it closes the inbound connections of nodes that are down and have sent nothing since the last time.

**Rejected.** The first rule alone left the cut. Storing a late write as confirmed fails if two replicas get it late. A send time in each write is exact, but needs a new format for writes and renewals, and would let a wrong agreed time stop all uploads.

**Tests.** `TestWriteThatACutHasDelayedDoesNotReviveAFile` fails without the second rule. `TestNodeRefusesWritesAndRenewalsJustAfterALongStall` covers the first with a simulated stall. The run with a paused process served none of the 12 after the fix.

**Cost.** For 2 s after such a stall, 12 h by default, the node stores no file.

**What remains.** [JF2](delayed-connection-revives-file.md) and [JF3](suspension-hides-late-write.md) were two further ways. These were not tried: a node that needs over 2 s to read its sockets, and a write that a paused sender had already queued.
