# GP2: `files_uncovered` blames a site at which no node has restarted

**Found by** a review of the status page, by a model.

**Symptom.** With two nodes of site a dead under load, the finding for site b said that two of its nodes had restarted, and advised `--confirm-data-loss`.

**Cause.** The text named one of several causes. By the code, a comparison from the other site also revokes a checkpoint, and the count then stays until a comparison completes. That was read, and not reproduced.

**Fix.** The text names no cause. If all nodes of the site are up and some of the other site are down, it names those, and advises only to start them.

**Tests.** `TestUncoveredGroupsOfAnIntactSiteNameTheDownNodesOfItsPeer`. There is no script.

**Cost.** None. The finding itself stays, because the site has no proof that it holds those files.
