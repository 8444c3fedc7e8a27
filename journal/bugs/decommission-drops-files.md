# N1: a decommission dropped the files of nodes that were off

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Three leaving nodes were off for `replace_after`. Each command printed "removed", and 990 of 1,000 documents were lost.

**Cause.** A move treated every node that was both failed and decommissioning as given up.

**Fix.** A move skips such a node only if the other members provably have its files ([K12](move-skips-last-copy.md)), if the peer site
has every acknowledged file, or after the new `--confirm-data-loss`. In the second case the site map marks the node, and it stays a member until
this site has compared all groups and is owed nothing. Such a move also voids older certificates, which would have become valid again once the
failed nodes were no members.

**Rerun.** The script ended in an error, because `/healthz` now answers before a node serves, and it passed lost documents that answer 503.
An adapted copy waits for the node list and requires 200. It gave 10 of 1,000 documents before the fix, and 1,000 after it, with site b down and up.
In a variant whose nodes never return, the commands ended after site a had fetched all 1,000 files from b. With b down they ended after `--confirm-data-loss`.

**Cost.** With the peer site down or behind, the removal of a dead node can now wait for the operator. The command reports how many file groups it gives up.
It cannot name the files, since only the dead node knows them; `files_lost` counts each once something needs it.

**Tests.** `TestDecommissionWaitsForTheNodeWithTheOnlyCopies`, `TestFailedNodesBlockTheEndOfAMoveUntilEachIsGivenUp`, `TestFailedNodesAreRemovedOnlyAfterThePeerSiteHasSuppliedTheirFiles`, `TestConfirmedDataLossEndsTheDecommissionOfADeadNode`.
