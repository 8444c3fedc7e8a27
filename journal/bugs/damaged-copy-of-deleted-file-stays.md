# GF5: a damaged copy of a deleted file was never removed

**Found by** an independent tester of the file channel, a model.

**Symptom.** A replaced node returned with a flipped bit in a deleted file. That file answered 503 for good and later counted in `files_lost`, and its pack kept 19 other purged documents.

**Cause.** Repair and the comparison make an intact stale copy a candidate of cleanup, but a damaged one is in no summary. Cleanup also deleted only on the nodes of the list.

**Fix.** A node queues a damaged copy of a file that has neither a proof nor a reference. Its page of candidates names the damaged ones, and a round sends its delete also to such a node outside the list, under the same conditions. If the round keeps the copy, the node queues it again.
Such a file counts as lost only while it may be an upload inside its grace period. A start examines the stored losses of this kind again, which clears a false one of release 0.3. Other damaged copies from that release are queued by the next pass of the scrub.

**Rejected.** Letting the node delete the copy by itself. The damage may pass, and only a round knows that no quarantined replica references the file.

**Tests.** `TestCleanupDeletesADamagedCopyOfAPurgedFile` fails without the fix, with four and with six nodes. In the tester's script no disk keeps any of the 20, the file answers 404, and none counts as lost.

**Cost.** The file answers 503 for about one grace period after the damage is found.
