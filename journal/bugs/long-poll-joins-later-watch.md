# AT2: a long poll slept through an event

**Found by** an independent tester of the API and the clients, a model.

**How it showed.** Five consumers of a tenant polled one node while another node was killed. In 3 of 8 rounds some got an empty page with `has_more` false, over 6 s after a receipt. Nothing was lost.

**Cause.** A node shares one watch per tenant and shard. A poll read a shard before the step, waited for a slow shard, and then joined a watch that another poll had begun after the step.

**Fix.** The node keeps the cursor of each watch. A poll whose cursor is earlier makes its own call, which ends at once if the shard has an event.

**Test.** `TestReaderJoinsNoWatchThatBeganAtALaterCursor` covers the rule. The race itself has only the tester's script. The tester's script now passes.

**Cost.** One more call per shard for such a poll.

**Not used.** A watch per cursor: watches outlive their polls, and a leader holds a bounded number.
