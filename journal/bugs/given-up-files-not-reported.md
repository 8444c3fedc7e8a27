# CI18: a decommission gave up files without saying so

**Found by** CI, on `f9a87ee`: `TestConfirmedDataLossEndsTheDecommissionOfADeadNode` failed after it had passed in every local run.

**How it showed.** `serafin node decommission --confirm-data-loss a4` printed only "Node a4 is removed.", although the site had given up files.

**Cause.** The command discarded the response to its confirmation, and printed the warning only if a later poll showed the node with `files_given_up`.
A node whose replicas have already moved is removed within milliseconds, so no poll need show that state. The test was right.

**Fix.** The command reports from the response to the confirmation. If that response already lists the node as removed, it decides by the list of nodes from just before the confirmation.
No other output of the command needs a poll to meet a passing state: the rest is progress, and the final state.

**Test.** `TestDecommissionReportsGivenUpFilesHoweverSoonTheNodeIsRemoved` fails in both orders without the fix, and requires no warning for a node that is up or was removed earlier. The process test is unchanged.

**Cost.** One more request per command.

**Not used.** An unconditional warning: it would be false for a node that is up.
