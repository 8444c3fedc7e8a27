# EA1: a loss of files without any sign releases a stopped node

**Found by** the model that fixed [TF1](bug-sites-vouch-for-each-other.md), from the code. It was not reproduced on processes.

**How it would show.** One node is down, a second node of its site has lost files, and the other site has lost them too. The decommission of the first node then needs no confirmation, although it has the last copies.

**Cause.** The second node counts as intact unless it has the marker of a lost store or knows of a damaged copy. It has neither if its `bootstrap` file was installed again when `files/` was lost,
or if no other process knows that its restored disk is old. Such a start cannot be told from a restart.

**Open.** Counting every restarted node until it has compared with the absent one would end this. After a power loss at both sites, one dead machine would then never leave its file groups
without `--confirm-data-loss`, and unknown files of those groups would answer 503. That was rejected on paper, because it is far more common than three simultaneous losses.

**Test.** `TestComparisonCountsANodeThatLostItsStoreWithoutAMarker` is expected to fail.
