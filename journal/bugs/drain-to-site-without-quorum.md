# GO7: `site drain` hands all homes to a site whose shards lack a quorum

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** With two of five nodes down at site b, the drain of site a handed off every shard, failed `/readyz`, named no obstacle and did not end.

**Cause.** The obstacle covered only the peer's majority and the witness, and was computed only after the change of mode.

**Fix.** The server refuses the change of mode while the peer has a shard without a leader, an empty or halted one, or a file group without a write quorum. The command repeats that for 15 s, to wait out an election. During a drain these states of either site are obstacles, and so are unsettled shards, lost files and unmerged replicas.

**Tests.** `TestDrainFailsInTimeAndMovesNothingToASiteWithoutQuorums`. The tester's script passes: the command fails in time.

**Cost.** A merge or a rebuild that takes over 15 s fails the drain, which must be repeated. A backlog or an uncovered file group still lets it wait without a limit.
