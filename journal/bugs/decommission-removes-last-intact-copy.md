# GF1: a decommission removed the last intact copy of a signed document

**Found by** an independent tester of the file channel, a model.

**Symptom.** a4 was stopped and replaced, and one bit flipped in each copy on the running nodes of both sites. `node decommission a4` succeeded in 0.7 s without a confirmation, and the document was lost.

**Cause.** The audit that allows a removal merges indexes, and reads no bytes. The copies were last read when they were written, which can be months earlier. A running node left on equal summaries in the same way.

**Fix.** While a removal waits for the audit, the leader's poll for tokens carries the id of a verification. Each live node then runs one pass of the scrub without its pauses, and restores or reports each damaged copy before it answers that it is done.
A copy whose state stays unknown, as after EMFILE, holds the verification. Only an audit that began after all answers counts. A node that starts to wait gets a new verification, so reads for an earlier decommission prove nothing.
A running node reports itself as removable once two replicas have read each file that it still holds. No cluster version is needed: a node of release 0.3 ignores the id and never answers that it is done, so the leader [has it read its copies](dead-node-blocks-upgrade.md).

**Rejected.** Verifying inside the audit's listings: a page ends at the slowest node's key, so the others' reads would be repeated, and one large file can exceed the call's timeout.
Verifying only the groups that the node has held: the site map does not record them. Waiting for a running node's handoff: that cannot end while a replica is full or down.

**Tests.** `TestDecommissionKeepsTheNodeWithTheLastIntactCopy` fails without the fix. `TestMisplacedFileCountsAsCopiedOnceAWriteQuorumHasReadIt` covers the running node. In the tester's script the decommission now waits, the status has `files_lost`, and the document is served once a4 returns.

**Cost.** The removal of a node that is down reads the site's whole hot tier once, at up to half of each node's time. A new leader of the site map starts that again. It was not measured on a large store. Damage between the read and the removal is still not seen.
