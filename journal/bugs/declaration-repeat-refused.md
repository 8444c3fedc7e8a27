# FI1: the repeat of `declare-destroyed` is refused once the new nodes are seeded

**Found by** an independent tester of the fixes to files, declarations and keys, a model.

**How it showed.** After a lost response, the repeat got 409 and printed none of the 40 deleted steps.

**Cause.** The fix of N9 discarded the stored steps if every shard refused.

**Fix.** Stored lost steps show that an earlier attempt has succeeded, so the repeat returns them.

**Test.** `TestDeclarationReportsOnlyWhatEveryShardHasDone` has the case. The tester's script failed on 367b71f, and passes with the fix.

**Cost.** Until the loss is acknowledged, a declaration of the running site prints the old report instead of 409. It changes no shard.
