# JR2: a damaged replica was deleted without the confirmation

**Found by** a reviewer of the operator's confirmations, a model, by reading. Another model reproduced it in virtual time.

**Symptom.** A site has reported a loss, and one node keeps a damaged replica that may have the lost steps. That node is down while `acknowledge-loss` runs without `--confirm-data-loss`. After its return it deletes the replica.

**Cause.** Only the command looked for damaged replicas, at the live nodes. The deletion itself required only that no report is pending.

**Fix.** The deletion decides. Without the confirmation, it keeps a damaged replica if the shard has reported a loss since the replica's state, also an acknowledged one. That covers a damaged disk that turns up later too.

**Cost.** A replica whose header is unreadable cannot show its state. In a shard that has ever reported a loss, it stays, and holds up cleanup, until `acknowledge-loss --confirm-data-loss`.

**Test.** `TestDamagedReplicaOfANodeThatMissedTheAcknowledgementIsKept`.
