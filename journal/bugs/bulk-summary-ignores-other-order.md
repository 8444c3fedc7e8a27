# AW2: the summary of `bulk-send` denied the duplicates of a run with reordered documents

**Found by** an independent tester of the HTTP API, Go client and CLI, a model, on `831c0a4`.

**How it showed.** A finished send of 20 rows was repeated at site b in a link cut, with its two documents in the other order. That made 20 more envelopes, as documented.
But the summary said that earlier rows were not sent again, and the list that it suggested showed only 20.

**Cause.** The lookup of the other orders took an incomplete list for an empty one. The sentence of [AV5](summary-denies-duplicates.md) holds only for one key.

**Fix.** After an incomplete lookup the command says that such rows are sent again, and names a list that shows both. The summary speaks only of a run with the same arguments.

**Test.** `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` has two more assertions, and fails without the fix.
The tester's script prints both new sentences, but still says FAIL: it looks for the words "they were not sent again", which remain for a run with the same arguments.

**Cost.** None. The repeat is not prevented: a refusal would stop every new bulk send with two documents during a cut.
