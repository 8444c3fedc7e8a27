# CI9: one inconclusive answer failed the list of a file group

**Found by** `TestOperationsSurviveOneFaultPerSite/stalled`, once, on a busy machine: "too few nodes can list file group".

**Cause.** With one member stalled, a list needs an authoritative answer from every other, and asked only once. A member gives none while it reads a file of the group,
or if it misses a probe. The error does not say which of the two occurred in that run. A seed lists its files with the same code.

**Fix.** An inconclusive list is repeated for 2 s after its first failure, like an inconclusive search for a file. The rule for a complete list and the failed test are unchanged.

**Test.** `TestInconclusiveListIsRepeated` fails with the same message without the fix.

**Cost.** A list that cannot succeed fails about 2 s later.
