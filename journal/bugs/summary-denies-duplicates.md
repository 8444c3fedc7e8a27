# AV5: `bulk-send` said that nothing new was sent while it duplicated every row

**Found by** an independent tester of the Go client and the CLI, a model, on `58715a1`.

**How it showed.** In a cut, 20 rows were sent at site a, which was then killed. The same command ran at site b, and said that nothing new was sent if the rows had been sent before. After the cut there were 40 envelopes.

**Cause.** The fix of [AU6](bulk-repeat-in-outage-is-silent.md) printed that sentence after an incomplete list. That is just when the documented duplicate is possible: the second run holds no receipt, and both sites must accept new keys.

**Fix.** The summary says that rows which only the other site had now have two envelopes, and names the command that shows them. It also says so when the incomplete list had some of the rows.

**Test.** `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` has one more assertion.

**Cost.** None.
