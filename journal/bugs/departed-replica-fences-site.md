# TL1: adding a node beside one exhausted node fenced the site

**Found by** an independent tester of the fix of OU1, a model. That fix caused it, and no release has it.

**How it showed.** With a3 exhausted and all other nodes healthy, `node add` or a decommission fenced the site for 7 to 25 s, and the other site answered `single_site`. Nothing was lost.

**Cause.** A node also reported its departing replica as no voter, between its removal from the Raft group and the next site map. The rule for space counts the nodes from before a move,
so it saw neither that replica nor its promoted successor.

**Fix.** A departing replica is reported only if it was removed before its successor's promotion, which leaves the group a voter short. Omitting every departing replica would hide that real lack of a quorum.

**Tests.** `TestDepartingReplicaCountsAsVoterOnceItsSuccessorIsPromoted`. On processes, with 256 shards, two added nodes and no load, the tester's script fenced the site in 2 of 2 runs before the fix and in 0 of 2 after it.
With 128 shards and load, it did so in 0 of 1 before and 0 of 2 after. The decommission was not rerun. The suite has no process test, because the fence's sample must fall into a short interval.

**Cost.** A removed replica learns of no later promotion. If it was removed first because it lagged, it is reported until the map records the end of the move, so a short fence beside an exhausted node is still conceivable. No run showed one.
