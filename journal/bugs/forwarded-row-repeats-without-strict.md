# PF3: the Go client repeated a forwarded row without `strict`

**Found by** a model, by reading the work on release 0.4. Another model reproduced it against a mock node.

**Symptom.** With `StrictAfterUnknownOutcome`, a row of a bulk send got `not_applied_here` at site b, and its repeat there had no header. After a takeover, site b would create a row that site a has.

**Cause.** The client recorded only the sites to which it had sent an attempt itself.

**Fix.** `not_applied_here`, also in a single row, records the other site. The repeat names it in `Serafin-Tried-Site`, which has no effect at that site.

A response that is lost does not show that its rows were forwarded. That was [QH3](lost-response-hides-forwarded-row.md).

**Cost.** A strict client waits for such rows until the other site answers.

**Test.** `TestRepeatOfAForwardedRowNamesTheSiteThatMayApplyIt`.
