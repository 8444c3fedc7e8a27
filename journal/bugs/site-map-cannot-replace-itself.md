# RE5: the site map could not replace most of its own replicas

**Found by** an independent tester of recovery, a model.

**Symptom.** A site had started on old copies, and two nodes got their newest disks back together. No group had a leader again, and `site recover` gave up.

**Cause.** Both replicas of the site map stopped for quarantine. Their replacement needed a commit of that same group.

**Fix.** A node whose replica of the site map has been stopped for 3 to 6 s runs a ballot, which re-creates the group. So does one that sees no leader for that long during `site recover`.
A ballot still needs all nodes, or most of them and that command.

**Test.** `TestSiteMapCommitsAfterMostOfItsReplicasHaveStopped`. The tester's script passes (one run), in which the shards still needed `site recover`.
