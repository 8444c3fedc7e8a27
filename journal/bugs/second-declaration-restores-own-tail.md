# TQ1: a second declaration made the surviving site's uncommitted entries count as acknowledged

**Found by** an independent tester of the [fix for TM2 to TM4](declaration-restores-own-tail.md), a model. That fix was not released.

**How it showed.** Site a was destroyed in a link cut, declared and rebuilt, and the loss was acknowledged. The steps of TM2 to TM4 then had their old results:
3 to 6 of 40 completed envelopes forked, 64 rows got a second envelope, and 2 or 3 envelopes answered 503 for a deleted file.

**Cause.** The second declaration reused the report's `declaration_scope`, which held only the report's id from before the first. A source from between the two has another id.

**Fix.** The field is now the list `declaration_scopes`, with the id before each of the last 8 consecutive declarations with a loss report. A source may match any of them.
Any other loss still clears the list, and the other conditions of `RestrictToChain` are unchanged. The recovery model builds the list with the same function.

**Tests.** `TestLossIsLimitedToDeclaredPeerForSourcesBetweenDeclarations` fails without the fix. On processes, the tester's script forked 4 envelopes in one run before the fix, and none in 2 runs with it.
The scripts for duplicates and deleted files showed neither in one run each with it.

**Cost.** At most 8 scopes, 112 bytes in all, in the shard's header.

**Not covered.** For a source that is older than 8 such declarations, the report applies to every step, as in TM2. No acknowledged step is left out.
