# DT3: tests that failed when their process stalled

**Found by** a developer, a model. The unit tests ran with pauses of 1 to 3 s by `SIGSTOP`, and those of `blob` and `sitemap` also six at a time on one core.
The process tests outside `test/recovery` were read. Twenty-three also ran with sleeps of 2 to 3 s after each fault and wait, and passed.
Three failures were faults of the product: [DT1](large-record-after-another-queue.md), [DT2](abandoned-map-with-silent-node.md) and [DT4](quarantined-leader-of-idle-group.md).

CI started 32 test binaries at once, among them the model checks and the simulation, which each use every core. `.ci/run` now runs those first,
then the other unit tests four at a time, and then the process tests. That makes it a few minutes longer.

| Test | Cause | Seen to fail | Fix |
| --- | --- | --- | --- |
| Four tests of the progress timeout in `api` | A real timeout of 1 s | Three of them | A fake clock and pipes |
| Most tests of `transfer` | The first message needed a handshake within 2 s | Yes | The fixture connects first |
| `TestMixAgainstCorrectStore` | A run of 0.5 s had to reach every class | Yes | A run that lacks a class is checked, and a longer one follows |
| `TestLeadershipIsHandedOverAndReturns` | A group had no leader at the check | Yes | It checks the next leader |
| `TestCommitOnAnUnannouncedVoterSurvivesAnOldDisk` | Messages of the crashed leader could pass the filter late. An expected violation could follow its removal. The promotion could precede the learner's acknowledgement | 5 of 600 on one core | It drops those messages, stops the nodes first, and waits for the acknowledgement |
| Bulk sends in `test/contract` | The client repeated a request after 503, but not after a row's 503 | Yes | It repeats both |
| `TestSiteStatusCountsNodeThatStallsBriefly` | A late resume makes the stall a long one | No | It judges the first stall of at most 1.4 s |
| `TestFeedConsumerSeesEveryStepThroughSiteDeathAndReturn` | Other envelopes could reach the count of steps | No | It adds the steps that it requires |
| `TestScrubRepairsDamage` | A compaction can remove a pack after the search | No | It searches again |
| Lists in `test/cli` and `test/cleanup`, and completions | A list may be incomplete, and a completion ends after 2 s | No | They are repeated |
| `TestDev` | It chose ports before its wait for a slot, and concurrent runs chose the same | No | It chooses afterwards, at random |
| Tests that kill a site right after the start | Only scenarios waited until the witness can grant | No | Every test cluster waits |
| Tests of the status page | Chromium had 20 s to start | No | It has the common timeout |

**Limits of the tests.** None of these is a wrong answer or a loss. The first three are limits of a test, and the last is the documented [verdict on a stalled site](../../docs/guarantees.md#known-limits).

- Many tests of `blob`, and a few of `sitemap`, `transfer`, `transport` and `client`, require that one call succeeds. A stall beyond the product's timeout
  of 1 to 4 s correctly fails that call. A repeat would weaken them, and a fake clock needs a transport without sockets.
- On a sixth of a shared core, tests of `blob` and `sitemap` exceed their limits of 60 s and 30 s.
- `TestCommitOnAnUnannouncedVoterSurvivesAnOldDisk` needs node 1 to stay the leader, so it fails if the test's goroutine alone stalls for 2 s during the partition.
- A stall of about 1 s can still give a true `single_site` answer that a scenario's history check rejects ([starvation.md](../starvation.md)).
