# GP3: In a link cut, each site advises `declare-destroyed`

**Found by** a review of the status page, by a model.

**Symptom.** The action of `site_unreachable` named the declaration, which the runbook forbids in a cut.

**Cause.** One node cannot tell a cut from a lost site, and the text did not say how to find out.

**Fix.** The action first sends the operator to a node of the other site, and forbids the declaration if that answers.

**Tests.** `TestAdviceSendsTheOperatorToTheOtherSiteBeforeADeclaration`. There is no script.

**Cost.** None.
