# JL1, JL2: the audit log said `refused` for a command that had, or may have, taken effect

**Found by** a developer, a model, by reading. Shown in unit tests only.

**Symptom.** JL1: a `tenant set` whose hold a concurrent command released got 409 and the outcome `refused`, although its other holds, releases and quota were in force.
JL2: with a full spool, the retries of a command share a record. A refused retry replaced the outcome `unknown` of an attempt that may have been applied.

**Cause.** The outcome followed from the HTTP status of the last request alone.

**Fix.** `refused` means that nothing took effect. An error that follows a change carries `IsPartlyApplied`, says so, and leaves the outcome `unknown`. Only a success ends the `unknown` of a shared record.

**Tests,** which fail without the fix: `TestUpdateThatLosesToAConcurrentReleaseReportsItsOtherChanges`, `TestPartlyAppliedCommandIsNotRecordedAsRefused`, `TestRefusedRetryKeepsTheUnknownOutcomeOfASharedRecord`.

**Cost.** None.

**Rejected on paper.** Answering 503 for JL1: the CLI would repeat the command, and place the released hold again.
