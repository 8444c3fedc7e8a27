# RB10: a lost file and a dead node keep a rebuilt site catching up

**Found by** an independent tester of the runbook, a model.

**How it showed.** Lost files had been accepted at both sites. Then a2 died, the rest of site a restarted, and site b was rebuilt. Both sites stayed `catching_up` without `files_lost`, and `node decommission a2` waited too.

**Cause, read from the code.** The rebuilt site is owed the files again, and records a loss only when site a answers "absent". A restarted node has no authority for that answer while a member is down.

**State.** No code was changed. The wait is the safe answer: site a cannot rule out that a2 has a copy. With the rule of N62, an operator would be invited to accept the loss of files that are intact on a node that is only switched off.
`node decommission --confirm-data-loss a2` ends the wait, and the runbook now says so. No finding names that command for this case, and the earlier acceptance is not reused.

**Test.** `TestRebuildWithALostFileFinishesOnceTheDeadNodeIsGivenUp` runs that procedure.
