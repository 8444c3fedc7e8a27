# K13: reinstalled nodes of a grown site started a second site

**Found by** a model that read the code. An independent tester of the operator's tools, a model, reproduced it.

**Symptom.** Site a had grown to seven nodes. a1 to a3 were reinstalled from the directories of `serafin init`, bootstrapped their own site map, and signatures vanished.
The bootstrap marker did not prevent that, because those directories contain it. With the added nodes paused, the test showed the second bootstrap again.

**Cause.** The ballot trusted the nodes of `topology.json` unless a newer roster happened to arrive first.

**Fix.** Before a bootstrap the node fetches the rosters of the witness and the other site. It needs half of that site, and with a marker the witness too, since
either may have been down during the growth. Under `serafin site recover` one answer suffices. A map that still turns out to be behind a roster [adopts it](rebuild-omits-added-nodes.md).

**Cost.** A new cluster does not start without its witness, unless the operator runs `site recover`. A silent process delays a bootstrap by 3 s.
If none of the processes that answer has heard of the growth, they have still seen the initial nodes run, which [voids their markers](copied-marker.md). The site
then waits like any [replaced site](restore-without-evidence.md#an-isolated-site-is-replaced): `TestReinstalledNodesOfASiteThatGrewInIsolationStartNoSecondSite`.

**Test.** `TestReinstalledNodesOfAGrownSiteStartNoSecondSite`.
The tester's script passes.
