# CI5: `declare-destroyed` hangs just after the destroyed site has started empty

**Found by** the model that wrote CI6's test.

**How it showed.** In 1 of 7 runs the command hung for 8 minutes. After the fix of [N9](declaration-hides-lost-steps.md), which ends one such hang, 1 of 23 runs still stalled.

**Cause.** The stall repeated once in 47 runs. Its stacks showed no declaration. The test had run its load for a moment while files were held back, so a new file blocked the
log of its only shard, as designed. The first hang was not traced, and has not been seen since.

**Fix.** `TestLostFilesOfASiteThatStartedEmptyNeedItsDeclaration` runs no load in that phase. The server is unchanged.

**Open, not reproduced.** `TestDeclarationEndsUnderLoadJustAfterTheDestroyedSiteStartedEmpty` runs the suspected scenario in virtual time, with creates while files are held back. It may fail, but passed 9 of 9 runs, so it does not show the bug.
