# K7: a fork halts the right site, and a rebuild replaces confirmed steps

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** 13 of 28 rebuilds never recovered. One replaced three `two_site` steps with forked ones.

**Cause.** Both sites halted if their logs differed, and nothing ended a halt. Adopting an express copy overwrote final steps.

**Fix.** Only the site that has forgotten entries [retires](../shard-confirmation.md). Conflicting steps are [kept as a fork](../merge.md).

**Test.** `TestExpressCopyDoesNotReplaceFinalSteps` fails on `05315de`, and passes since 423ab7f. `TestRecoveryEndsHaltsOfThePreviousRelease` covers the halt.

**Cost.** A forked envelope answers 503 until `fork resolve`.
