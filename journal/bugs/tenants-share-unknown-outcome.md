# One tenant erased another's unknown outcome (CL10)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** Two tenants shared a `Client` and used one key. The success of one made the repeat of the other omit its header, which made two envelopes.

**Cause.** The client remembered failed writes by path and key only.

**Fix.** It also uses the token's subject, which a renewed token keeps.

**Tests.** `TestUnknownAttemptBelongsToItsTenantAcrossTokens`. Each fails without the fix.

**Rerun.** `other_tenant_clears_unknown_outcome.py` passes.

**Cost.** `WithToken` parses the token.
