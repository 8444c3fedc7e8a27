# N38: unread list pages end a node

**Found by** an independent tester of the API, a model.

**How it showed.** `out of memory` after 46 unread pages. The tester's script passed on 423ab7f, whose new limit refuses its bulk send. With the rows in two sends, 5921ca7 exited after 105 requests.

**Cause.** Pages of lists and of the feed were charged to no budget, and a list was cut only between its rounds.

**Fix.** Both kinds of page end after 8 MiB, and a list drops the excess while the shards answer. All but 256 KiB of a response is charged to the node's memory budget.

**Tests.** `TestLargeListPagesAreChargedToTheMemoryBudget`, `TestListOfLargeSummariesHasBoundedPagesAndSkipsNone` and `TestFeedPageOfLargeEventsEndsEarly` fail with the fix taken out. The adapted script passes, with a peak of 1.5 GiB after 150 requests.

**Cost.** Large pages are shorter, and can get 429. The shards' replies are not charged while they are in flight; the queue of fan-outs limits only their number.
