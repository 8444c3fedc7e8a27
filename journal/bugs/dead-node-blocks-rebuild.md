# N62: one dead node at the survivor blocked the rebuild and the declaration

**Found by** an independent tester of the file channel, a model.

**Symptom.** With one node dead and another restarted, the other site's shards stayed empty, and `declare-destroyed` failed at every repeat.

**Cause.** A restarted node has no authority to call a file absent until it has compared with every member. The seed's file list and the search for lost files both required that authority.

**Fix.** Both now accept the answers of all running members, if at most one member is down. The comparison of the sites finds what a seed has missed, so that half needs cluster version 2.
Downloads and merges still require authority.

**Cost.** The declaration also gives up, and reports, a step whose owed file is only on the node that is down, which takes a lost copy on another node.
A download of an unknown file still answers 503 in that state.

**Tests.** `TestRebuildFinishesWithADeadAndARestartedSourceNode`, `TestDeclarationFinishesWithoutOneNodeOfTheSurvivor`. Both of the tester's scripts pass.
