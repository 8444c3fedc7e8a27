# AU7: `bulk-send` said "nothing was sent" after an unanswered attempt had created the rows

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** In a cut, the responses of site a were lost, and site b refused the key, which another file had used there. The message advised a new key, which would have sent every row twice.

**Cause.** The command tested for the reused key before it tested for an unknown outcome.

**Fix.** With both, the message says that the rows may have been sent, and names the list to check.

**Test.** `TestBulkSendThatIsRefusedAfterAnUnansweredAttemptMayHaveBeenSent` fails without the fix. The tester's script passes.

**Cost.** None.
