# K46: a node kept its authority after it had lost a copy

**Found by** a model that read the code.

**Symptom.** A node could answer "certainly absent" for a file that it had acknowledged. No false 404 was seen on processes; the test shows the node's answer.

**Cause.** A repeated upload marked a corrupt copy outside the guard that other reads use. The row's other half, a restart during a move, no longer exists: such a node starts without authority and cannot regain it until the move ends.

**Fix.** The pack store runs that check under the same guard. A failed write, as on a full disk, therefore no longer needs to revoke authority. No cost is known.

**Tests.** `TestRepeatedUploadThatFindsDamageRevokesAuthority`, `TestLostCopyIsNeverReportedAbsent`.
