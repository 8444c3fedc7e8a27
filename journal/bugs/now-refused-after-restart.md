# `cursor=now` got 503 after a restart at the surviving site

FE2. Found by an independent tester of the fence and feed fixes, a model.

**Symptom.** Site b was declared destroyed. After the restart of one node of a, `cursor=now` got 503 until the declaration was repeated.

**Cause.** The fix of N20 read only the declaration in the node's memory.

**Fix.** It also accepts the declaration in the shard's replicated state, as creates do. The command that seeds a rebuilt peer clears that one.

**Test.** `TestFeedEndAcceptsAStoredDeclaration` fails without the fix.

**Rerun.** The tester's script passes (one run).

**Cost.** None known.
