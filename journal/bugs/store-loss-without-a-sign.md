# EA1: a loss of files without any sign releases a stopped node

**Found by** the model that fixed [TF1](sites-vouch-for-each-other.md), from the code. The case of the `bootstrap` file was later reproduced on processes, up to a wrong `in_sync`.

**How it would show.** One node is down, a second node of its site has lost files, and the other site has lost them too. The decommission of the first node then needs no confirmation, although it has the last copies.

**Cause.** The second node counts as intact unless it has the marker of a lost store or knows of a damaged copy. It had neither if its `bootstrap` file was installed again when `files/` was lost.
It still has neither if no other process knows that its restored disk is old. Such a start cannot be told from a restart.

**Fixed for the `bootstrap` file.** That file no longer suppresses the marker if the node's records hold a site map, or if the site map lists another disk of the node.
`TestDecommissionWaitsIfBootstrapMarkersAreInstalledOnEmptiedNodes` and `TestWipedNodeWithABootstrapMarkerRecordsItsStoreLoss` fail without that.
A node that loses only its records, and gets the file again, now has the marker until its next comparison. From the code, a wiped node still has none if a recovery of the site map registers its disk before it has fetched the earlier map.

**Open for the old disk.** Counting every restarted node until it has compared with the absent one would end this. After a power loss at both sites, one dead machine would then never leave its file groups
without `--confirm-data-loss`, and unknown files of those groups would answer 503. That was rejected on paper, because it is far more common than three simultaneous losses.

**Test.** `TestComparisonCountsANodeThatLostItsStoreWithoutAMarker` is expected to fail.

**Later.** The [audit of references](../reference-audit.md) and its removal rule replaced this mechanism and its unit tests, and closed what is called open above.
