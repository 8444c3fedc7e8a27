# The work on release 0.4

Independent testers, all models, first tried to break release 0.3. Each bug has a row in [bugs](bugs.md). This entry has what belongs to no single bug.

## Fixes cause bugs

A new tester read each group of fixes and ran it against release 0.3. Of their 32 finds, 25 were caused by a fix, and three of them lost data (HB1, HB2, HL1).
They had two shapes:

- An error was dropped because "it was reported earlier", or doubt was turned into acceptance, and a second fault reached that path (HB1, HB2, HQ1, HQ3, HF3).
- A new rule was tested with one fault, and needed two, or a node of the older release (HR1, HR2, HF5, HE2).

In HL1 to HL3 the fix's own test asserted the new bug, and the history checker had copied the rule. Only a tester who started from the promises saw them.

The second group of fixes, for the J ids and the bugs that the first had left open, repeated that: JM1, JM2, JM4, JN1 to JN6, JP1, JP2, JP5, JP8, JV1, JV2 and all JQ ids but JQ5 are bugs of fixes. In JP2 the checker had again copied the rule.
Four of the bugs that testers found in the first group needed a node of release 0.3, or the moment of the rise (JU1 to JU4).

## Tests that changed

| Change | Tests |
| --- | --- |
| They gave up a quorum's disks without a confirmation, and now pass `--confirm-data-loss` | `TestTwoLostMachinesOfOneShardAreDecommissioned`, `TestReplacedMachinesNeedTheOperator`, `TestRecoveryOfAFencedSiteAsksForAResume`, `TestRestoredDisksDoNotReviveAPurgedFile`, `TestSiteOnDisksFromBeforeAMoveAwaitsTheNewLocation`, `TestRecoveryEndsHaltsOfThePreviousRelease` |
| After a power loss they pass `--confirm-newest-disks` | The tests of lone and restored sites |
| Three stages wait for both sites to list instead of `in_sync` | `TestDoubtOfRestoredMachinesOutlastsLaterFaults` |
| They allow the [freshness round](freshness-rounds.md) | `TestRequestsWaitForFewLocalHopsInSeries`, `TestDownloadsTakeAtMostOneRoundTripInsideTheSite`; `TestMergeRestoresAcknowledgedStepsFromAnUncommittedTail` slows disks instead of messages |
| Its setup could collide with its measurement | `TestPopularFileIsRarelyTransferredInsideTheSite` |
| They asserted the bug | `TestReleasedHoldsAreBounded` (deleted), `TestGroupShrinksOnlyIfADecommissionLeavesTooFewNodes`, `TestRenewedUploadCountsAgainstTheQuota`, `TestHeldShardRefusesSessionReads`, `TestUnequalArchivesCauseNoCycleOfFetchingAndEvicting` |
| An intact object that was put back fails only `verify`; the restore must equal the source | `TestEveryDeletedSwappedOrRolledBackObjectIsDetected` |
| They follow a changed rule: the wait for the echoed state, the outside round, or records in a quota | `TestTwoSiteStepNeedsOneStateConfirmation`, `TestRequestsWaitForFewLocalHopsInSeries`, `TestBusyEnvelopeTakesOneRoundTripPerStepDuringCatchUp`, `TestStatusAndExplanationFollowFaults`, `TestQuotaRefusesOnlyNewEnvelopes`, `TestLargeRecordsShareABudget`; the tests of predictions are deleted with them |
| They asserted the bug, or relied on it | `TestRecordOfAnEvictedEnvelopeTakesOneRequestToTheStore`, `TestFeedDoesNotEndBeforeAcknowledgedSteps`, `TestRepairConfirmsTheCopyOfALaterUpload`, `TestClosedTerminalOrPipeLeavesNoBackupLock` |
| The marked test of a bug was rewritten with its fix, and its entry says why | Those of GT1, GT4, GT6, GS4, GS17, GE12, HT3, K15, NI2, TW3, AV3, U4 and LE2 |

Testers who had not written them reviewed these changes. They found four tests of the feed and of creates weaker, which were made strict again. What they found and still holds:

- The limits on hops and messages are higher, and U4's test of three nodes runs in virtual time instead of on processes.
- The test of a lossy link allows a verdict in 15 of 40 seeds. The import's test no longer covers a token's first import. `files_stay_deleted` is off after a loss of several disks.
- The history recorder counts an interim response as the end of a silence.
- GT4's test calls the eviction itself, so it does not show that followers evict. GT6's limits what a further tenant adds, because each node still checks each shard every 10 s.
- `TestCatchUpDoesNotStarveLiveRequests` may fail instead of having to, because it passes in 2 of 12 runs.

## Cost

`serafin bench --rate 3000 --duration 12s` on a local cluster of 2 x 3 nodes, on an otherwise idle machine with 32 cores. Three runs of each commit alternated.

| | `d58896e5` | `2a2baaa2` |
| --- | --- | --- |
| Stage `admission` of a signature, which now has the freshness round: p50; p99 | 0.0 ms; 0.0 ms | 1.4 to 1.6 ms; 4.2 to 4.6 ms |
| Stage `confirmation`, which now awaits the echoed state: p50; p99 | 34.3 to 34.8 ms; 41.2 to 42.2 ms | 36.1 to 37.1 ms; 44.0 to 45.6 ms |
| Server CPU per action | 2.64 to 2.77 ms | 3.25 to 3.42 ms |

An earlier series at `1299c845`, with only the freshness round, had a confirmation of 35.1 to 35.6 ms at p50, and 9% more CPU than release 0.3 with the generator, against 14% now.

## Suspected

Unless it says otherwise, each comes from reading, and has neither an id nor a test.

### Loss or wrong answer

- The first of two live witnesses answers a cold start's read-only query with obsolete numbers, until a request reaches it. A read-only anchor volume can be neither marked nor deleted.
- A cursor has one lost range per log, so a second loss before the first merge may repeat steps. So may a step that a site on old disks skips in a doubtful takeover.
- A delayed `DELETE` of a shared file, or a delayed `PUT` of a lock or of `identity`, may act like JB4.
- Run once: a site on old disks was `in_sync` beside `archive_awaited`. A rebuilt site that awaits its archive may answer that it lacks a file.
- After `not_applied_here` the Go client records no site, so a repeat after two timed cuts may lack `strict`. Behind one load balancer, a bulk send does not repeat a `single_site` upload.
- Audit records take a disputed time. A node that restarts while the witness is down forgets a dispute's lead, and may accept a signature after `expires_at`. An express copy lacks the deferred start of retention.
- Run once: the upload of a new file got 200 instead of 201, beside a slow node in a site with both releases.
- After the upgrade, a policy on a tenant's hexadecimal id was listed as not in force, although it refused a purge.
- Bytes that a signature, and not a view, first attaches as a shown copy leave the earlier document current when they are signed without `replaces`.
- A backup run dates a purge that no feed row has by a time that may be disputed. An attach that changes only a setting may record a new endpoint without the checks of a move.
- A purge by `fork resolve` bypasses the check of JP9. JM4 may remain at site b after an election between the append and the `Detach`.
- Run once: in a one-way cut, 1 of 605 acknowledged creates was missing from site b's feed until the heal. It may be the rest of JE2.
- Below version 6, a rebuilt site can attach an abandoned location.

### Waits and limits

- Run: a restart of one node, a silent second one and no witness leave a shard without a leader, and the other site refuses creates until `site recover`.
- Run: with 70 ms of delay on every node of a site, a catch-up showed no progress for 35 s.
- Run once, under load: an erasure pass with an archive took 6.3 s, against 0.7 s in release 0.3. At a load average of 600 on 32 cores, passes took up to 97 s.
- Run: `TestFloodGets429OnlyWhileAnotherTenantsStepsAreSlow` failed once, with a download of 1.5 s, and then passed 240 times. The cause is unknown.
- Undecided purges answer 503 after `declare-destroyed` until the rebuild.
- Run: `TestCorruptCopiesAreBypassedAndRepaired` failed once at a load average above 500, with "file not found" for an upload, and then passed 31 times on two busy cores. The cause is unknown.
- Run: at that load, a run of all tests had seven process tests fail. In two the log shows that a node exited after its disk had stalled for 10 s; the others timed out. All passed without that load.
- `site drain` ignores the other site's shards in doubt. The growth of a group waits for a node with a lost route.
- `home_unreachable` ends a restore before `--retry-timeout`. A restore of a repository of version 6 through a node of release 0.3 may wait for good.
- If the second upload of GC13's fix fails in a cut, the command does not send the file again. JU1 may remain for nodes of release 0.2.

### Checked, and no bug

| Suspicion | Result |
| --- | --- |
| A follower records a detachment in its anchor too late | A leader answers only after a quorum has applied the entry. `TestBothVotersOfAReceiptHaveRecordedTheDetachment` guards that. |
| A stale replica's "declared destroyed" drops the former voters | Only a confirmed leader reports it. |
| `backup init` misses a key file inside the repository behind a symbolic link | Run: the command fails, because the location is not empty. |

### Not measured

The rates of cleanup, erasure and the archive were not measured again.
