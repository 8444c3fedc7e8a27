# TE1, TF1, TF2, TF3: a decommission removes the stopped nodes with the last copies

**Found by** an independent tester of the tombstones and decommissions, a model.

**How it showed.** a3 and b3 missed 60 uploads. a1 and b1 were killed, and a2 and b2 restarted without `files/`. Both sites were `in_sync`, a1 and b1 were removed without `--confirm-data-loss`, and all 60 files were lost.
In a second case three of seven nodes of site a were killed, and site b restarted without `files/` before their decommission. That lost 37 of 300 files.

**Cause.** A comparison covers only live nodes, and took equal sets as proof that a site has all files. So each site vouched for the other.

**Fix.** A member of a file group that starts without the index in `files/` writes the marker `file-store-lost`, unless the cluster is new. That separates a loss from a restart.
A site with such a node, or with two absent members of one group, reports token 0 for those and all absent nodes. Two such tokens void the evidence that a move or a removal needs.
The marker ends after a comparison of all the node's groups, before and after which no node was absent, or one site had at most one absent or marked node.
A node that was removed while absent still counts, so giving up a1 does not give up b1. While a marked node lacks such a source, all file groups count as uncovered. All this needs cluster version 3.

**Rejected on paper.** Treating every restart as a loss needs no marker, but an upgrade or a cold start with a dead machine at each site would wait for good.

**Tests.** `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes`, `TestStoreLossEndsOnlyWithACompleteSource`, `TestSiteWithoutAWriteQuorumOfStoresGivesNoFileEvidence`.

**Cost.** With two absent or marked nodes at each site the operator must decide, even if no file is missing. A marked node polls the reports of both sites.

**TF2, fixed.** A second tester, a model, lost 43 of 300 files when `files/` held only `lost+found`, because the first fix tested for an empty directory. `TestFileStoreWithoutItsIndexCountsAsLost` fails with that rule.

**TF1, open.** That tester also lost 46 of 300 files with three nodes down at each site. Once those of site b are removed with `--confirm-data-loss`, site b counts as complete,
and the intact nodes of site a are removed without a confirmation. No fix was tried. The site map would have to keep the doubt until a comparison with a complete source.
`TestConfirmedLossAtOneSiteDoesNotGiveUpTheStoppedNodesOfTheOther` is expected to fail.

**TF3, open, and caused by this fix.** A rebuilt site counts a removed node as absent even if that held no files. With a further node down, both sites stay `catching_up` and a decommission waits,
until the rebuilt nodes are restarted in turn. The fix stays, because TE1 lost data. No fix was tried: it needs the same record of given-up nodes as TF1.
`TestRebuiltSiteDoesNotWaitForRemovedNodesThatHeldNoFiles` is expected to fail.

**Not covered** (from the code, not reproduced).

- A partial loss writes no marker: single packs that vanish while the node is stopped, or a disk that is restored from an older copy. Nor does a node whose `bootstrap` file was installed again.
  In one run with all packs deleted, neither site said `in_sync`.
- A marked node forgets the removed nodes when it restarts. The confirmation for one dead node can then release the other.
- With two absent members of a group at each site and no marker, the decommission waits but the status can be `in_sync`.
