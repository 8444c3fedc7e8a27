# N17: a page without some shards ended the feed

**Found by** an independent tester of the clients, a model.

**How it showed.** With two of five nodes down, `feed` exited with 0 after 445 of 600 events.

**Cause.** A page left out silent shards after 250 ms, but had `has_more` false.

**Fix.** Such a page has `has_more` true. So does a page that stops, during an outage, at an unconfirmed step with acknowledged steps behind it; the next read gets 503 unless it is a long poll.
A long poll gets 503 once a shard has failed its reads for about 3 s. Before, it went on waiting.

**Tests.** `TestFeedDoesNotEndBeforeAcknowledgedSteps` and `TestLongPollFailsWhenAShardLosesItsQuorum` fail on 6375e6b, and passed ten times with the fix.
`TestPageWithoutAShardHasMore` covers the silent shard; it does not compile against the old code. The tester's script passes.

**Cost.** A slow shard causes one more request.
