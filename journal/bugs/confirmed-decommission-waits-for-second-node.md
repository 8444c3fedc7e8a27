# QC4: a confirmed decommission waits for a second lost node (open)

**Found by** an independent tester of the runbook, a model. Release 0.3 has it too.

**How it showed.** With a6 and a7 lost, `node decommission a6 --confirm-data-loss` did not return until a7 had the same command. Nothing is lost, and signing continues.

**Cause.** A node leaves a file group only when the group's move ends, and the move also awaits the other failed member.

**Why it is open.** Ending the move would give up the files of a7, which the operator has not confirmed. Dropping only a6 from the group changes the members that a search for a file counts, and needs a change of the model first. Neither was tried.

**Meanwhile** the command names the other nodes that are down and says what to do, and the runbook says to run the commands at the same time.

**Tests.** `TestGivenUpNodeLeavesAMoveThatAwaitsAnotherFailedNode` is marked as an expected failure. `TestConfirmedDecommissionNamesTheOtherDownNodesOnce` covers the message.
