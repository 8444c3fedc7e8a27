# RB10: a lost file and a dead node keep a rebuilt site catching up

**Found by** an independent tester of the runbook, a model.

**How it showed.** Lost files had been accepted at both sites. Then a2 died, the rest of site a restarted, and site b was rebuilt. Both sites stayed `catching_up` without `files_lost`, and `node decommission a2` waited too.

**Cause, read from the code.** The rebuilt site is owed the files again, and records a loss only when site a answers "absent". A restarted node has no authority for that answer while a member is down.

**State.** The wait remains, because it is the safe answer: site a cannot rule out that a2 has a copy. With the rule of N62, an operator would be invited to accept the loss of files that are intact on a node that is only switched off.
`node decommission --confirm-data-loss a2` ends the wait, and the runbook now says so. The earlier acceptance is not reused.

**Fix.** If a site is owed only files, none is known to arrive, and a node of the other site is down, the finding `catching_up` names that node and the command, with a warning of permanent loss.
A first attempt depended on the count of owed files, and failed: the status shows 0 here, although the backlog has entries. The finding now depends on those entries.

**Cost.** The finding can also appear during an ordinary catch-up with a node down, until a rate is measured, so its text is conditional. The row "Owed to this site" of `serafin status` says "files, count unknown" in this case (`TestUncountedFileBacklogIsShownAsOwed`). That of the status page still says "nothing".

**Test.** `TestRebuildWithALostFileFinishesOnceTheDeadNodeIsGivenUp` runs that procedure and checks the output of `serafin status`. `TestCatchUpFindingNamesDecommissionOnlyIfFilesMayAwaitADownNode` covers the cases in which the command must not be suggested.
