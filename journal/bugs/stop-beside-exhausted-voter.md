# TB3: `safe-to-stop` approves a stop beside an exhausted voter

**Found by** an independent tester of the file store, a model, who attacked the fix of OT2.

**How it showed.** At a quiet site of five nodes, a3 had no space left. The stop of a2 was approved. The site then fenced itself, or refused creates while the other site was down.

**Cause.** The fix of OT2 covered only file groups, which substitutes satisfy. A replica on a full disk counts as current until its shard's next write.

**Fix.** Each Raft group must keep a majority of current voters with space, unless the stopped node is full itself.

**Test.** `TestStopMustLeaveARaftQuorumOfNodesWithSpace`.

**Cost.** A voter counts as full once it is inside its reserve, although it can still store records then.
