# HM5: A full node leads shards, which then stop at both sites

**Found by** an independent tester of member changes, a model.

**Symptom.** Three nodes had 40% of their reserve free. After two were added, the site ended its fence, and 54 of 120 signatures got 503 at both sites.

**Cause.** Only a degraded node gave up its leadership, and at most half of a site is degraded. Under half of its reserve a leader stores no step. The fence did not look at leaders.

**Fix.** A group prefers a leader that is not full, and then a full one above half of its reserve, which the full nodes learn from each other. A shard whose voters are all full, with one under that level, counts as lacking space for the fence. One replica of an all-full group moves to a node with space. Without that move the first attempt left the site fenced after the nodes were added, because balancing stops at equal counts. Excluding full nodes like degraded ones was rejected: a node with a lost route would then keep its leadership beside two full ones.

**Tests.** `TestFullNodeThatIsNotDegradedLeadsNoShard`, `TestSiteWithThreeFullNodesOfFiveServesEveryShard`, `TestFullSiteThatCannotFenceItselfIsLedByItsNodeWithMostSpace`, `TestShardWithoutALeaderThatHasSpaceLacksSpace`. The tester's script passes with each of its three triggers.

**Cost.** The transfer from a node that is not degraded takes about 4 s. Each full node asks the other full ones once a second. A shard whose voters are all under half of their reserve still stops, if the site cannot fence itself and has no node with space.
