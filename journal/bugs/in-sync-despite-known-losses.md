# TN2: both sites stay `in_sync` while a stopped node has the only copies

**Found by** an independent tester of the fixes to removals, a model.

**How it showed.** Node a4 was stopped. The six other nodes lost their packs, kept their indexes, and logged the damaged copies. Every download got 503, but both sites said `in_sync`, with `node_down` as the only finding.
The decommission of a4 did wait.

**Cause.** If the other site has one node down and a second with a loss, a site counted that only if it had the marker of a lost store itself. Damaged copies set no marker.

**Fix.** A copy that the process has found damaged or missing counts too, for its file group.

**Test.** `TestSiteIsNotInSyncIfBothSitesLostCopiesOfAGroupWithAnAbsentNode`. The tester's case now gives `catching_up` and `files_uncovered`, also after another restart.

**Cost.** The copies that the two sites lost in a group may be of different files, or repaired since. The status is then `catching_up` although no file is missing, but only while the decommission would wait too.
From the code, the other site does not fence itself for lost quorums meanwhile.

**Later.** The [audit of references](../reference-audit.md) and its removal rule replaced this mechanism and its unit tests, and closed what is called open above.
