# HX1: at cluster version 1, two restored nodes reset in turn, and the shards were seeded from a site that lacked steps

**Found by** an independent tester of the records, a model, on `e3fa373`.

**How it showed.** One node of site b still ran `05315de`. Site a completed 24 envelopes alone, and a1 and a2 were restored with their anchor files. The intact a3 was paused for the first 6 s of their start.
10 s after its objection, 24 of 24 reads went backwards, and all 24 envelopes were sealed again with `two_site` (5 of 5 runs).

**Cause.** Until a3 answered, a1 and a2 served and committed a Resync, which closed the detachment without its steps. At the objection both reset their disks.
The comparison with site b uses the numbers of grants and detachments, so b seemed to have every step. The site quarantined the replicas of a3, and seeded the shards from b.

**Fix.** At version 1 a node that has quarantined an old copy of a shard reports the highest possible detach number for it. No mirror covers that, so the shard keeps its last replica until the version rises and a merge is possible.

**Tests.** `TestQuarantinedOldCopyLeavesItsShardUncoveredAtTheInitialVersion`. The tester's script got only 503 at version 1 in 9 of 9 runs; 4 of them also read at site b, with the same result.
12 s after the last node's upgrade both sites served 24 of 24 in 7 runs. In the other 2, site a still answered 503 and reported `witness_recovering`; they ended there, and did not read at site b.

**Cost.** At version 1 a shard that loses its majority while the site has a quarantined old copy of it answers 503 until the upgrade is finished, even if the other site has all its steps.

**Limit.** The restored nodes still served until the objection arrived, which caused [HX2](restored-majority-serves-at-version-1.md). From the code, and not run: the rule needs a running node with such a copy, so it does not apply once both restored disks are wiped.
Nor does it keep an old copy that has yet to restart from replicating to the node that reset first.
