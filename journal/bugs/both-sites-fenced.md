# Both sites could be fenced, and a running site declared destroyed

K8. Found by the reviewers behind issue 11.

**Symptom.** `declare-destroyed b` succeeded during a link cut, and so did a fence of the second site.

**Cause.** Neither command asked the other site or the witness.

**Fix.** Both guards came with the recovery work; `TestRunningSiteCannotBeDeclaredDestroyed` and `TestOnlyOneSiteCanBeFenced` cover them. A fence
still succeeded if neither the other site nor the witness answered. That is now a 503. A drain, which silently ended a fence, is now refused
(`TestDrainDoesNotEndAFence`).

**Test.** `TestSecondSiteIsNotFencedWithoutAVerdict` fails without the fix.

**Rerun.** There is no script; the tests above pass.

**Cost.** A site that reaches neither cannot be fenced. Its nodes can be stopped instead.
