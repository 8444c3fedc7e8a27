# AU6: in an outage, a `bulk-send` that created nothing read like a new send

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** The rows had been sent earlier at site b. In a cut, the command printed `2 of 2 rows have an envelope` at site a, without `Nothing new was sent`.

**Cause.** The command counts the earlier envelopes from a list, and took an incomplete list as an empty one.

**Fix.** After an incomplete or failed list without an envelope, the summary says that nothing new was sent if the rows had been sent before. The tester's script requires the unconditional sentence, and so still fails. [AV5](summary-denies-duplicates.md) corrected that sentence.

**Test.** `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` fails without the fix.

**Cost.** A really new send prints that line too during an outage.

**Not chosen.** A receipt that marks a repeat would be exact, but a repeat must return the first receipt (O6).
