# A site fenced itself while the other lacked its files

N64. Found by an independent tester of the operator's tools, a model.

**Symptom.** Of 200 envelopes, 162 were readable before the fence and 27 after it.

**Cause.** Only the fence for space checked that the other site had caught up.

**Fix.** Both automatic fences use `hasPeerCaughtUp`.

**Test.** `TestSiteWithoutQuorumsFencesItselfOnlyIfThePeerHasCaughtUp` fails without the fix.

**Rerun.** An [adapted copy](../reproductions-on-release-0.4.md) of the tester's script passes.

**Cost.** Shards without a quorum block the other site until it has caught up, or an operator fences the site.
