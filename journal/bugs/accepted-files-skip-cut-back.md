# CI6: `accept-lost-files` skipped the removal of steps whose files were destroyed

**Found by** an independent tester of the file channel, a model, by reading the code. A process test then showed the finding and the acceptance on real processes.

**Cause.** If a destroyed site starts empty before its declaration, the survivor finds its owed files at neither site and reports `files_lost`. The runbook's
`accept-lost-files` then empties the owed list, from which the declaration finds the steps to remove. Their envelopes would answer 503 for good.

**Fix.** The command answers 409, and names `declare-destroyed`, while a shard is owed files and is empty or silent at the other site.

**Test.** `TestOwedFilesAreAcceptedOnlyIfThePeerHasTheirShard` tests the rule. In the process test the command succeeded without the fix. With it the command was
refused, the declaration removed the step, and both sites returned to `in_sync`. That test is `TestLostFilesOfASiteThatStartedEmptyNeedItsDeclaration`.

**Cost.** Lost files cannot be accepted while files are owed and the other site is down. Owed files could not be settled then anyway.
