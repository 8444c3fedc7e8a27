# CI4: `accept-lost-files` skipped the removal of steps whose files were destroyed

**Found by** an independent tester of the file channel, a model, as a lead from the code. The test below then showed the finding and the acceptance on real processes.

**Cause.** If a destroyed site starts empty before its declaration, the survivor finds its owed files at neither site and reports `files_lost`. The runbook's
`accept-lost-files` then empties the owed list, from which the declaration finds the steps to remove. Their envelopes would answer 503 for good.

**Fix.** The command answers 409, and names `declare-destroyed`, while a shard is owed files and is empty or silent at the other site.

**Test.** `TestLostFilesOfASiteThatStartedEmptyNeedItsDeclaration`. Without the fix the command succeeds. The first version of the test timed out in 2 of 7 runs:
it wiped the site before the end of its grants was mirrored, so the empty nodes were rightly not admitted. It now waits for that.

**Cost.** Lost files cannot be accepted while files are owed and the other site is down. Owed files could not be settled then anyway.
