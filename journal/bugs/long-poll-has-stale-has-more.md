# AT4: a waiting long poll said `has_more: false` while events were held back

**Found by** an independent tester of the API and the clients, a model, who attacked the fix of [HS3](feed-ends-behind-tentative-step.md).

**How it showed.** A poll was waiting when a step's file stopped crossing. It answered no events and `has_more` false 8.4 s after another signature's `two_site` receipt.

**Cause.** The empty page was built when the wait began, and the leader ended a watch only for a final step.

**Fix.** The leader also ends a tenant's watches once a step has stayed tentative for 0.5 s. The poll then reads the shard again, and `has_more` follows the latest read of each shard.

**Test.** `TestWaitingLongPollLearnsThatEventsAreHeldBack` times out on `f9a87ee`. The tester's script now passes.

**Cost.** While a tenant's step is tentative, each waiting read of that tenant repeats twice per second at that shard.
