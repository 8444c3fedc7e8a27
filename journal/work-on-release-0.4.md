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

In the third group, for the P ids, the fixes caused PN3, PO4, PR1, PR3, PR4, PS5, PT3, PT4, PU3, PU5 and the crash PV2, and made PR2 and PV1 worse. More were incomplete: a tester varied the finder's script by one fault, and the bug was back
(PN1, PN2, PN4, PO1 to PO3, PS1 to PS4, PT1, PT2, PU1). Those testers found no loss of an acknowledged step or file.

In the fourth group, for the Q ids, the fixes caused QD3, QG1, QG2, QI3, QJ1 to QJ5, QY3, QZ1, QZ2, QZ4 and the crash QP1, and made QM7 and QY4 likelier. QA1 and QN1 are bugs of earlier fixes.
The rules for [shown copies](bugs/signers-replace-own-shown-copies.md) were broken by four testers in a row. Only the full test suite showed QP1, and a conflict of PL2's fix with an older test.

An independent tester checked 41 recorded histories of `21b7c7af`, with about 748,000 operations and 769 faults. The only violation was the crash QA1. The checker reported all 64 planted errors, and 375 missed time limits on saturated cores.
Another followed the runbook literally: no procedure lost data, but it found QC1 to QC4 and 15 errors of the manual or of messages. There are also entries on the [reproductions](reproductions-on-release-0.4.md) and the manual's [contradictions](contradictions-of-the-manual.md).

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

The fixes of the P ids changed these. Testers reviewed them.

| Change | Tests |
| --- | --- |
| They allow the second round trip of [PC5](bugs/time-after-suspension.md#a-suspension-without-a-takeover-pc5), although two names still say otherwise | `TestRequestsWaitForFewLocalHopsInSeries`, `TestStepThatNamesARecentUploadTakesOneRoundTrip`, `TestReceiptHasTheRecordWithoutASecondRoundTrip`, `TestSilentFollowerDelaysARequestOnlyUntilTheHedge`, `TestRequestsInvolveOnlyAQuorumOfFiveReplicas`, `TestLinkWithoutAQueueIsProbedOncePerInterval` |
| A write that starts after a cut is no longer appended, so they cut 40 ms after its start. They do not assert the append, and other tests with the old order may no longer reach a tentative step. | The five callers of `injectFaultsAfterAppends` |
| They asserted the bug | `TestFeedReportsDuplicatesOfSeparatedSites`, `TestOnlyAWitnessThatWasNotOutvotedDisputesTheTime`, `TestStepWaitsForAnOutsideRoundUnlessATakeoverWouldVoidIt` (replaced) |
| The simulation gives its nodes a scheduling delay, so it no longer covers an overload without one | Those of GT8 and OV1 |
| They follow a changed rule | `TestInterruptedUpdateIsReportedUntilAnyUpdateCompletesIt`, which now avoids the primary shard; `TestOnlyATakeoverThatVoidsCreatesFreesAKeyInDoubt`; `TestInvalidImportNamesItsMember` |
| The marked test was rewritten with its fix | Those of EE8, JQ5, JP7 and JF1 |
| Stricter, apart from 90 s of idle time that gives the witness evidence | PL1's test |
| Four limits rose by the two hops of PO3's fix | `TestRequestsWaitForFewLocalHopsInSeries` |
| It failed in 2 of 8 runs under load. It now holds its first batch until the deletes have lasted, since a repair between them is the likely cause. That failure was not reproduced. | `TestDeleteDuringAnEarlierBatchOfAHandoffStaysInEffect` |
| Since PP1 it makes its backups of release 0.3 before a rolling upgrade. Its assertions are unchanged. | `TestRepositoryOfFirstFormatIsReadAndRaised` |

The fixes of the Q ids changed these. Models that had not written them reviewed each.

| Change | Tests |
| --- | --- |
| Weaker: it asserted the opposite of PV1's fix. The bound on silence now needs interim responses (QI3). | `TestFetchOfSmallFileIsNoProgress`, now `TestFetchOfSmallFileIsProgress` |
| Weaker: the recovery from the other site now needs the restored site's confirmation first, [by PL2's rule](bugs/older-source-ends-hold.md). | `TestRecoveryEndsHaltsOfThePreviousRelease` |
| Weaker: it requires that no 404 precedes a proof, and no longer that the file stays deleted. | `TestNoNodeRulesOutADeletedFileBeforeTheWriteOfItsHandoff` |
| The site on old disks may retire its group. | `TestStepThatADoubtfulTakeoverSkipsIsDeliveredOnce` |
| A voter that was given up has no complete proof, so more traces report a loss. Its scenario for PL1 has two faults again. | The recovery model |
| The marked test was rewritten with its fix, and is at least as strict. | Those of PL2, PT2, PS1, PK1 and PM4 |
| All listeners start before the first node (PW2). Repairs store confirmed copies. | The cluster of the file tests; the simulation of cleanup |

The first random test of PU4 forces a comparison of all clocks after a site's restart. The limit that this hides has its own marked test, under LE2.

The models now have purges and the late abandonment of creates, and the checker has a check of `replaces` that does not copy the product's rule. PC5 has no test on processes; the finder's scripts show it.

## Cost

[Performance](../docs/performance.md) has the cost of all fixes together: at 3,000 actions/s, the p50 rose from 40 to 75 ms, the p99 from 49 to 86 ms, and the CPU time by a quarter.
The figures below precede the second round trip of PC5's fix, so they show the other checks alone.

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

- A shard that is rebuilt without a live copy at either site, or from a peer that has not answered a second witness, starts with witness query number 0. A read-only anchor volume can be neither marked nor deleted.
- A delayed first `tenant set --retain` outlasts a later, shorter one, because the two look like concurrent commands.
- A returning site forwards the repeat of its own abandoned create without a denial, so `Serafin-Strict-Forwarding` does not cover it.
- A 404 may still be followed by a 200 in cases that [QF1's fix](bugs/late-proof-revives-file.md) does not cover. A bulk send may get PW1's false 503, although 540 attempts did not.
- Two restored nodes, or a poll in flight, may raise the erasure watermark again. An older replica with an uncommitted `Resync` may escape PL2's rule. An old copy on a rejoining replica may count as expired in PK1's rule.
- A voided step that may have been acknowledged is merged only by a re-seeding, and might be lost if its home loses its group before the other site has it.
- A forward jump of a steady clock inflates the proof of a suspension, and a decommissioned node's proof can still dispute a time.
- A renewal or a handoff after a purge gives a new grace period, for which the erasure report may not wait.
- Run: in a link cut, with a shard without a leader, a backup run warned and exited with 0, without 21 of 40 `single_site` envelopes.
- A step can be backdated if a majority of its site is suspended together with the outside process that answers first. A site that hears no other location cannot notice its own slew.
- A create that is not final at its isolated origin, or over 256 of them in a shard, may keep backup runs incomplete. `backup verify` can print a future time for the last complete run.
- A prune needs space for its record, and deletes expired records without a lock. A repository of format 1 whose cluster is gone never loses its shared files.
- Below version 6: a rebuilt site can attach an abandoned location, nodes of release 0.3 pass creates over a new quota, and a chain that reads the two creates of a key at different sites may get no `duplicate_of`.
- A restored node does not wait for the lowering of its site's erasure watermark. If no leader gets its call before its disk is lost, the copies that it has spread count as erased until their nodes' next pass.
- Run: after a site's rebuild, `oldest_purge_at` is the time of the seeding although that site's disks have files of earlier purges. `cursor=now` succeeds during `restore --all`, and its chain then gets old events.
- `fileArchive.IsAwaited` is false while a node starts, which might bring PF6 back. Twelve restarts did not show it.
- A node repeats its erasure pass after it deletes or hands off a copy that was fetched after its search, or receives over 8,192 unconfirmed copies between two polls. Steady load of that kind may delay the report.
- Run once: a download of just over 1 MiB was aborted after its first chunk. A purge during it would explain that.

### Waits and limits

- Run: with 70 ms of delay on every node of a site, a catch-up showed no progress for 35 s.
- Run once, under load: an erasure pass with an archive took 6.3 s, against 0.7 s in release 0.3. At a load average of 600 on 32 cores, passes took up to 97 s.
- Run: `TestFloodGets429OnlyWhileAnotherTenantsStepsAreSlow` failed once, with a download of 1.5 s, and then passed 240 times. The cause is unknown.
- Run once, on saturated cores: a rebuilt site answered 503 `starting` for 22 s, against under 1 s in six other runs.
- Run: at a load average above 500, seven process tests failed. In two the log shows that a node exited after its disk had stalled for 10 s; the others timed out. All passed without that load.
- Run once, at a load average of 360: `TestCorruptCopiesAreBypassedAndRepaired` and `TestOperationsSurviveOneFaultPerSite/stalled` timed out.
- The latency target of the admission predates the outside round, so on busy machines the window may always be at its minimum.
- Run: the restore of one envelope of 86 to 130 MB gave another tenant 503 for 7 to 11 s. Nodes reached 2.7 GB without a memory limit, and 1.7 GB with one.
- The growth of a group waits for a node with a lost route. A site whose clocks are over 30 days behind a `cert renew` cannot open connections.
- While a site awaits its archive, the other may answer 503 instead of 404 for unknown files. After PF3's fix, one forwarded row marks the repeat of all missing rows, which both sites may refuse in a cut.
- If the second upload of GC13's fix fails in a cut, the command does not send the file again. JU1 may remain for nodes of release 0.2.

### Checked, and no bug

| Suspicion | Result |
| --- | --- |
| A follower records a detachment in its anchor too late | A leader answers only after a quorum has applied the entry. `TestBothVotersOfAReceiptHaveRecordedTheDetachment` guards that. |
| A repeat with `true` makes a second envelope if the other site has returned and failed again unseen | Run: it does, as after a cut that a failure follows, so it is a case of AV3. `TestOnlyAStrictRepeatWaitsForASiteThatReturnedUnseen` shows that the feed reports it and that `strict` prevents it. |
| A stale replica's "declared destroyed" drops the former voters | Only a confirmed leader reports it. |
| `backup init` misses a key file inside the repository behind a symbolic link | Run: the command fails, because the location is not empty. |

### Not measured

The rates of cleanup, erasure and the archive were not measured again.
