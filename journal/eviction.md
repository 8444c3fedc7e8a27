# Eviction

Every part of the store took a missing hot copy for a loss, an absence or a debt. Eviction makes it normal.

| Part | Choice | Rejected |
| --- | --- | --- |
| Reads by the peer | A site with an archive answers "not hot", and a second read includes the archive | One read for both tiers: a hung archive would hold the budgets of hot fetches |
| Comparison | It skips a file that this site has archived and does not need hot | The rule at both sites: a peer that has lost its locators would make this site fetch its whole archive back |
| Eviction | Neither site may need the file hot | This site alone: unequal hot tiers make the comparison list every bucket |
| A site that evicts nothing | The candidate is dropped, and the audit of references queues it again | Postponing: each archived file would return after every grace period, also with eviction off |
| Loss table | An undamaged locator ends a loss. A loss needs a reference after the miss, because a purge removes an evicted file at once | The set of collected files, which would hide real losses |
| Gate | It passes a file that only a failed archive has, as owed | Waiting, which blocks the log |
| Slow archive | A hedge to the peer after 500 ms | A short timeout, which fails every read if both archives are slow |

These options were compared by reasoning; the rejected ones were not built.

## Cleanup's search

A round asked each shard about 256 files at a time, on the shard's goroutine and with one iterator per file. Now each node gets the whole batch, and seeks it in
sorted order in snapshots of the shards that it leads. The earlier search settled about 520 files/s at 256 shards. The new one settles 7,400 at five nodes per site, 16,800 at 10 and 22,100 at 20, in one run each on a 32-core machine.

## A reference to an evicted file

With 300 ms round trips between some nodes of both sites, creates that named an evicted file timed out with 503 in 2 of 20 virtual-time runs. No file was lost.
A lock or a retry loop was suspected, but the cause was serial round trips: the request searched this site's hot tier four times (for existence, for a pin, for the fetch, and
before the archive) and the peer's twice, at up to three round trips each. Two changes leave one search of each on the request's path:

- If the search for existence rules out a hot copy at both sites, the promotion starts at once, and the pin's query runs beside it.
- A promotion reads the archive first, and the hot tier only after a miss. That order is also the right one: another node's promotion and a purge move a file from the archive to the hot tier.

Counting each stage as progress for the request's timeout was rejected, since it only hides the wait. The test then passed 104 of 104 runs. In 120 more, the slowest successful create took 3.0 s, and the slowest bulk send 3.4 s.

Those runs showed another fault. A create whose file was purged meanwhile got the 503 of a lost file, because it relied on a lookup of references from before the purge.
With an archive, that lookup is now repeated after the miss, and the answer is 422. With such round trips that create can still time out first.

## A false finding

The random schedules with eviction reported repeated feed events. The test had audited the feed twice, and each audit resumes the workload's last cursor under the same chain id.
The checker thus saw one chain that jumped back. The test now audits the feed once, as the schedules without eviction do.

## The default

Eviction is on once an archive is attached. The condition was that nine kinds of fault test pass, and that an [independent check](independent-check-of-custody-and-archive.md) fails to lose a file.

| Faults | Tests |
| --- | --- |
| 1. Random schedules | `TestRandomFaultsWithEviction`; any scenario with `SERAFIN_TEST_ARCHIVE=1` |
| 2. Power losses, and two leaders | `TestPowerLossInEachPhaseOfTheArchiveLosesNoFile`, `TestLateWriteOfADeposedLeaderChangesNothing` |
| 3. A failed archive, and damaged bundles | `TestFailedArchiveDelaysNoStepAndReportsNoLoss`, `TestFullArchiveKeepsFilesHot`, `TestDamagedBundlesAreNeitherServedNorReliedOn` |
| 4. Races | `TestReferencesBulkSendsAndPurgesRaceEviction` |
| 5, 6. Reseeding, a wiped site, and a declaration | `test/virtual/archiver_rebuild_test.go` |
| 7. Merges, forks and repeats | `test/recovery/evicted_merge_test.go` |
| 8. Unequal archives | `TestUnequalArchivesCauseNoCycleOfFetchingAndEvicting` |
| 9. A flood without a leader | `TestFloodOfDownloadsWithoutALeaderGetsNoWrong404` |

## Not shown

| Question | State |
| --- | --- |
| Does a hung or dead archive slow other steps? | `TestFailedArchiveDelaysNoStepAndReportsNoLoss` requires under 100 ms of virtual time. With MinIO stopped and then killed, no action of a small local run failed. The timed run reached its timeout before that phase |
| Is memory the same with ten times the archived envelopes? | Not at the sizes that ran. `scripts/measure-growth ./serafin 2000 100 3000 30000` had 188 to 196 MiB per node at 3,135 and 488 to 501 MiB at 30,029, below the 970 MiB at which the caches were full in an earlier run. The machine was shared, so its times are not reported |
| What do 2 x 100 nodes cost? | `scripts/measure-large-cluster ./serafin 100 200` kept all 32 cores busy and was not in sync after 80 s, when it was stopped. [Liveness verdicts flap](many-nodes-on-one-machine.md#2-x-100-nodes-do-not-settle-on-32-cores). The script has completed only with 2 x 3 nodes |
