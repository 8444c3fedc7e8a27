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

## TF1 and TF3

**TF1.** That tester also lost 46 of 300 files with three nodes down at each site. Once those of site b were removed with `--confirm-data-loss`, site b counted as complete,
and the intact nodes of site a were removed without a confirmation. A site that was restored from old disks counted as complete too.

**TF3, caused by the first fix.** A rebuilt site counted a removed node as absent even if that held no files. With a further node down, both sites stayed `catching_up`.

**Cause.** The first fix listed the ways in which a site loses files, and trusted it otherwise. The list was incomplete, and a removal erased an entry.

**Fix,** from cluster version 4. The other site must now prove that it has the files of this site's absent nodes, so it no longer matters how it might have lost them.

- Each reply to a comparison counts, per file group, the nodes that are absent and those that may have lost copies: with the marker, with unchecked packs, or with a damaged copy and no authority.
  An absent node with uncopied files counts twice. A node without a role does not count, which ends TF3.
- A comparison with no absent node, or fewer than two counted ones, gives an *exhaustive* certificate. While one is valid, each replica that is current renews its own, so the proof survives a rolling restart.
  It is only in memory and ends when two tokens of the group change. A move or a removal uses the other site as evidence only if all its groups have one.
- The marker ends once the node's site has such certificates, and the other site has too or no node of the own site is absent. That needs no memory of removed nodes. A disk that is found to be an old copy also gets the marker.
- A site without the proof is not `in_sync` if two nodes of the other's group are absent, or if it has a marker itself. `files_uncovered` names the command that ends the wait.
- A node that is down with recorded stray files needs a confirmation, since no site may ever have compared with its disk.

**Rejected on paper.** A record of given-up nodes in the site map does not cover a restore, which also restores the map. Counting every restarted node as a loss
would stop the automatic replacement of one dead machine after a power loss at both sites. Without that, [EA1](store-loss-without-a-sign.md) remains.

**Tests.** `TestConfirmedLossAtOneSiteDoesNotGiveUpTheStoppedNodesOfTheOther`, `TestRebuiltSiteDoesNotWaitForRemovedNodesThatHeldNoFiles`, `TestPeerSiteReplacesAbsentNodesOnlyIfItKeptItsFilesSinceTheyFailed`,
`TestOneAbsentNodeIsNotReplacedIfASecondMayHaveLostCopies`, `TestComparisonCountsANodeWithUncopiedFilesUntilItReturns` and `TestAbsentStrayHolderIsRemovedOnlyAfterAConfirmation`.

**Cost.** If two nodes are down and two of the other site restart at once, the operator must decide although no file may be missing.
A site without the proof repeats its comparison every second. A node's report has twice the certificates.

Below cluster version 4 the rules of the first fix apply. A dead member holds that version back, so TF1 can still hit a cluster that removes dead nodes in order to finish its upgrade.

**Later.** The [audit of references](../reference-audit.md) and its removal rule replaced this mechanism and its unit tests, and closed what is called open above.
