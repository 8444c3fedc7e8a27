# RB8, RB9: `site recover` reports the wrong waits

**Found by** an independent tester of the runbook, a model.

**RB8.** At a site that an operator had fenced, the command advised declaring the healthy site destroyed. Behind a fence an empty shard takes the other site for gone.
A fenced node now reports the fence and `site resume` in place of its shards' waits. The command still ends no operator's fence, since it cannot know the reason for it.
Test: `TestRecoveryOfAFencedSiteAsksForAResume`.

**RB9.** With one exhausted disk, the command failed although the site had recovered. It waited for that node's replicas, which could not store the seed.
A node that is low on space now requires only that its shards have a leader, which reports its own waits. Test: `TestRecoverySucceedsWithOneExhaustedDisk`.

**Cost.** The command can succeed while a full node's replicas are still empty.
