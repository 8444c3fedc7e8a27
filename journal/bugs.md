# Bugs

One row per id. A bug counts as open while any part of it is, and then has a test that is expected to fail.
G ids are bugs of `d58896e5` that independent testers found before the work on release 0.4. HA, HB, HC, HE, HF, HL, HM, HN, HP, HQ and HR ids, and all J, P and Q ids, were found during that work, some of them in its own fixes.
Z ids are bugs of `04f48ff`. K and N ids are bugs of `05315de`, U ids those of the unreleased recovery code, and T ids gaps in the checks. CI ids were found by the test suite.
Each other prefix stands for one [tester](independent-tests.md) or one piece of work, which the entry names. All finders are models.
CC1 and SF1 are one bug, found twice, and so are QA1 and QB3. K22 and K41 are no bugs: a missing feature and a rate. TP3 is the [cost](bugs/recover-replaces-replica-at-version-1.md) of the fix of TK2, JP6 a [cost](bugs/time-after-suspension.md) of that of LE2, PT4 a [cost](bugs/resumed-site-trusts-old-takeover.md) of that of PA2, and QB1 a [cost](bugs/resumed-site-trusts-old-witness-silence.md) of that of PT1.

| Id | State | Tests | Entry |
| --- | --- | --- | --- |
| GT8 | open | `TestSchedulingDelayAtRequestTimeoutCausesNoLongSilence`, `TestOverloadOfManyNodesAdmitsNoRequestThatWaitsBeyondItsTimeout`, `TestSchedulingDelayCausesNoRefusalBelowCapacity`, `TestSchedulingDelayAdvancesTheRequestTimeout` | [overload-silences-requests](bugs/overload-silences-requests.md) |
| GT10 | open | `TestCatchUpDoesNotStarveLiveRequests` | [catch-up-starves-signers](bugs/catch-up-starves-signers.md) |
| GT9 | open | `TestFirstSchedulingDelayChangesNoLiveness`, `TestNodesThatShareACoreDoNotKeepReportingEachOtherAsDown`, `TestNodesWithASchedulingDelayFindEachOtherUp`, `TestFailuresAreDetectedDespiteASchedulingDelay` | [idle-nodes-never-become-ready](bugs/idle-nodes-never-become-ready.md) |
| GO13b | open | `TestUploadsContinueBesideAStalledFileChannel` | [uploads-fail-beside-stalled-file-channel](bugs/uploads-fail-beside-stalled-file-channel.md) |
| HA2 | open | `TestIDOfAnotherTenantIsNeverReportedAsLost` | [foreign-id-reported-as-lost](bugs/foreign-id-reported-as-lost.md) |
| OV1 | open | `TestOverloadOfSeveralNodesKeepsTheLatency` | [minimum-window](minimum-window.md) |
| SN1 | open | `TestNodeWithASaturatedNetworkDelaysNoRequestForASecond` | [Waits of over 1 s before the verdict on a slow node](hedges.md#not-solved) |
| Z12 | open | `TestConsecutivePowerCutsBlockNoNewEnvelope`, `TestPowerCutOfALoneSiteThatWroteNothingNeedsNoOperator` | [power-cuts](power-cuts.md) |
| Z13 | open | `TestPowerCutDuringAReturnNeedsNoOperator`, `TestPowerCutDuringAReturnDoubtsNoVoidedCreate`, `TestPowerCutBeforeATakeoverArrivesNeedsNoOperator`, `TestPowerCutDuringALongCatchUpNeedsNoOperator`, `TestEnvelopeOfAReturningSiteIsSignedAfterTheOtherSiteFailsInTheCatchUp` | [power-cuts](power-cuts.md) |
| Z14 | open | `TestTrustedAnchorsNeedNoOperatorAfterPowerCuts`, `TestPowerCutOfTwoNodesWithoutTheWitnessBlocksNothing` | [power-cuts](power-cuts.md) |
| Z24 | open | `TestStaleCloneRefusesToStartBesideTheOriginal`, `TestStaleCloneDoesNotStopTheOriginal` | [stale-clone-stops-the-original](bugs/stale-clone-stops-the-original.md) |
| K34 | open | `TestEnvelopeIsAnsweredAfterOutageInterruptsItsPurge`, `TestBackupIsCompleteAfterOutageInterruptsPurge`, `TestPurgeCompletesDuringRecordCatchUp`, `TestEnvelopeIsAnsweredAfterOutageFollowsTheAppendOfItsPurge` | [purge-in-flight-at-outage](bugs/purge-in-flight-at-outage.md), [purge-waits-for-backlog](bugs/purge-waits-for-backlog.md) |
| SR1 | open | `TestCatchUpDoesNotStarveLiveRequests` | [catch-up-starves-signers](bugs/catch-up-starves-signers.md) |
| K37 | open | `TestVerdictNeedsOnlyMostOfPeerSiteToFail`, `TestWaitInSocketCountsTowardsRequestTimeout`, `TestSchedulingDelayAtRequestTimeoutCausesNoLongSilence` | [late-verdict](bugs/late-verdict.md) |
| K38 | open | `TestGracefulStopLeavesNoForwardedWriteAmbiguous`, `TestSnapshotsDuringSlowFlushDoNotBlockOtherWrites`, `TestSaturatedCoreCausesNoLossOfQuorumOrPeer` | [stop-leaves-writes-ambiguous](bugs/stop-leaves-writes-ambiguous.md), [snapshots-block-writes](bugs/snapshots-block-writes.md) |
| U4 | open | `TestUnacknowledgedStepOfARestartedSiteForksNothing`, `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer`, `TestColdStartOfAShardAtARunningSiteGivesNoSingleSiteAnswer`, `TestLeasesDoNotSurviveASuspensionOfAllClocks`, `TestAnswerWaitsForAProbeThatFollowsItsRequest`, `TestUnacknowledgedStepForksNothingAfterAPowerLoss` | [return-stalls-signing](bugs/return-stalls-signing.md), [needless-fork](bugs/needless-fork.md), [false-cold-start](bugs/false-cold-start.md), [all-clocks-stopped](bugs/all-clocks-stopped.md) |
| EE8 | fixed | `TestRestoredSiteAndOperatorDirectoryReissueNoInvitedName` | [invited-name-reissued](bugs/invited-name-reissued.md) |
| TK1 | open | `TestChangeOfPermissionsIsNoRestore` | [chmod-looks-like-restore](bugs/chmod-looks-like-restore.md) |
| Z19 | open | `TestWaitForAFirstBootstrapNamesAReadOnlyMarker`, `TestFirstStartWithAReadOnlyConfigurationBecomesReady` | [read-only-first-start](bugs/read-only-first-start.md) |
| RD1 | open | `TestSiteWithEvidenceOfItsRestoreRefusesUnknownKeys`, `TestMarkedRepeatOfAForgottenCreateWaitsForRecovery`, `TestNextEpochRepeatsNoKeyOfTheStoredEpochOrItsSuccessors`, `TestRepeatOfACreateThatARestoreErasedMakesNoSecondEnvelope`, `TestMarkedRepeatWaitsForTheVotersThatHaveItsEnvelope` | Fixed wherever there is evidence: [forgotten-creates](forgotten-creates.md) |
| LE2 | open | `TestRestartedSiteOfFiveFindsTheProofOfItsSuspensionWithoutAComparison`, `TestSiteThatWasTakenOverDuringASuspensionBackdatesNoStep`, `TestResumedSiteAcceptsNothingThatExpiredDuringItsSuspension`, `TestTwoRunningClocksCorrectASuspension`, `TestOneRunningClockOnlyDisputesTheTime`, `TestSiteThatWasSuspendedWithTheWitnessStopsBackdatingSteps`, `TestSiteThatResumesWithoutTheWitnessBackdatesNoStep`, `TestResumedSiteRefusesATokenThatExpiredLateInALongSuspension`, `TestResumedSiteAppliesNoWriteOfATokenThatExpiredDuringItsSuspension`, `TestStepWaitsForAnOutsideRoundUnlessThePeerHasSentTheTime`, `TestSiteThatIsSuspendedAsTheWitnessFailsBackdatesNoStep` | [time-after-suspension](bugs/time-after-suspension.md) |
| DR2 | open | `TestNodeThatIsRestoredWithItsMemoryIsNotCurrentBeforeAnObserverAnswers`, `TestNodeThatIsRestoredWithItsMemoryCompletesNoFreshnessRound`, `TestNodeThatIsRestoredWithItsMemoryStopsAndRestartsAsBehind`, `TestNodeThatIsRestoredWithItsMemoryStopsAfterItsCounterHasCaughtUp`, `TestSiteThatIsRestoredWithItsMemoryCompletesNoOutsideRound`, `TestOnlyALocalReadWithALongLivedTokenPrecedesTheOutsideRound` | [restore-without-evidence](bugs/restore-without-evidence.md) |
| AV3 | open | `TestCreateWhoseClientLeftDuringAPauseIsNotApplied`, `TestCreateInProgressAtAPausedSiteMakesOneEnvelopeInACut`, `TestResumedSiteAbandonsAppendedCreateAndAcceptsNewKeys`, `TestCreatesInFlightAtACutSucceedWhateverTheWitnessDoes`, `TestCreateAtASitePausedAsItDetachesMakesOneEnvelope`, `TestCreateAtAPausedSiteMakesOneEnvelopeWithoutTheWitness` | [paused-site-keeps-create](bugs/paused-site-keeps-create.md) |
| U3 | open | `TestRecoveryOfRestoredMachinesStopsAtLateEvidence`, `TestRecoveryNeedsConfirmationUnlessACopyHasAllSteps`, `TestMutationViolatesAnInvariant`, `TestDamagedReplicaOfALaterTermIsMergedWithAnIntactOne`, `TestLoneSiteRestoredWithoutAnchorsSealsNothingTwice`, `TestIsolatedSiteReplacedWithoutAnchorsMakesNoSecondEnvelope`, `TestRecoveryWithoutUnmountedDisksSealsNothingTwice`, `TestLoneSiteRestoredWholeSealsNothingTwice`, `TestIsolatedSiteRestoredWholeSealsNoPrivateEnvelopeTwice`, `TestSiteThatWasInSyncResumesAfterAPowerLoss`, `TestRecoveryWithoutUnmountedDisksReportsTheLossAndKeepsBothSeals`, `TestFinalStepsOfADamagedSourcePrecedeAllOtherSteps`, `TestOldDiskWaitsForTheLateVoter`, `TestLoneSiteWaitsForTheOperatorAfterAPowerLoss`, `TestRestoreOfAllProcessesRepeatsNoVersion`, `TestIsolatedSiteThatIsRestoredToBeforeItsCutNoticesItsLoss`, `TestIdleSiteThatIsRestoredToLongBeforeItsCutNoticesItsLoss` | [old-copies-vote-at-version-1](bugs/old-copies-vote-at-version-1.md), [stray-file-404](bugs/stray-file-404.md), [damaged-replica-merged-last](bugs/damaged-replica-merged-last.md), [restore-without-evidence](bugs/restore-without-evidence.md), [behind-disk-serves-at-version-1](bugs/behind-disk-serves-at-version-1.md) |
| FN1 | open | `TestLoggedWithdrawalBeforeAGrantBarsAnOlderDisk`, `TestLoggedGrantProvesAnEarlierWithdrawalCommitted`, `TestWithdrawalRecordedAheadOfTheMirrorBarsAnOlderDisk`, `TestWithdrawalIsRecordedWhileTheMirrorWaitsForAFile`, `TestDestroyedWithdrawalLeavesTheStateOfAnAcknowledgedCreate`, `TestCreateWhoseWithdrawalWasDestroyedIsNotRestored` | [withdrawn-create-after-site-loss](bugs/withdrawn-create-after-site-loss.md) |
| K43 | open | `TestSiteThatMissedRemovalRefusesRemovedNode`, `TestCommands`, `TestSiteThatMissedRemovalRefusesRemovedNodeAfterTheCut`, `TestFencedSiteRefusesRemovedNode`, `TestDecommissionNamesProcessesThatMissedRemoval` | [verify-without-keys](bugs/verify-without-keys.md), [removed-node-certificate](bugs/removed-node-certificate.md) |
| EE5 | open | `TestLossyLinkToASiteThatTheWitnessHearsRarelyGivesAVerdict`, `TestLinkThatDropsMostPacketsGivesNoVerdict` | [lossy-link-gives-verdict](bugs/lossy-link-gives-verdict.md) |
| TN3 | open | `TestCreateAtAPausedSiteMakesOneEnvelopeAfterTheWitnessLostItsDisk` | [paused-site-keeps-create](bugs/paused-site-keeps-create.md) |
| U5 | open | `TestReportNamesSlowRequestsThatNoFaultExplains`, `TestSlowRequestHasItsConnectDurationAndAnswerID`, `TestNoRequestWaitsForASecondWithoutAFault` | [shortfalls-of-unreleased-work](bugs/shortfalls-of-unreleased-work.md) |
| CI5 | open | `TestLostFilesOfASiteThatStartedEmptyNeedItsDeclaration`, `TestDeclarationEndsUnderLoadJustAfterTheDestroyedSiteStartedEmpty` | [declaration-hang-after-empty-start](bugs/declaration-hang-after-empty-start.md) |
| EE6 | open | `TestPowerCutWithAKeyPendingAtBothSitesNeedsNoOperator` | [reboot-after-graceful-stop](bugs/reboot-after-graceful-stop.md) |
| JF1 | open | `TestWriteBeyondItsBudgetFindsRecentDamage`, `TestBothSitesVerifyLargeFilesWithTheCheckIDOfTheSignature`, `TestOnlyTheAttemptsOfOneWriteShareACheckID`, `TestGateBeyondItsBudgetFindsRecentDamage` | [large-write-reuses-file-checks](bugs/large-write-reuses-file-checks.md) |
| JP7 | fixed | `TestReleaseOfATenantHoldFailsIfAPlacementOutlastsIt`, `TestLatePlacementThatHasReadATenantHoldDoesNotOutlastItsRelease`, `TestReleaseOfATenantHoldEndsNoPlacementThatWasWrittenAfterItsRead`, `TestLateTenantUpdateDoesNotOutlastItsSuccessfulRelease` | [late-placement-outlasts-release](bugs/late-placement-outlasts-release.md) |
| TW3 | open | `TestRowIsAcceptedInACutThatDropsTheDenialReply`, `TestKeyThatBothSitesHaveDeniedIsCreatedOnceTheyMeet`, `TestKeyInDoubtIsDeniedAndCreatedAtTheOtherSite`, `TestRowForwardedToSiteBIsAcceptedInACutWithoutTheWitness` | [cut-drops-denial-reply](bugs/cut-drops-denial-reply.md) |
| JM4 | open | `TestForwardedRowHasOneEnvelopeAfterTheIsolationOfSiteB`, `TestForwardedRowHasOneEnvelopeAfterTheIsolationOfSiteA` | [forwarded-create-is-kept](bugs/forwarded-create-is-kept.md) |
| JQ5 | fixed | `TestRunIsCompleteBesideTentativeCreateOfIsolatedSite`, `TestComparisonIsCompleteWithoutEnvelopeOfUnreachableSite` | [absent-site-keeps-runs-incomplete](bugs/absent-site-keeps-runs-incomplete.md) |
| GH2 | fixed | `TestFeedReportsADuplicateToAConsumerThatChangesSite`, `TestFeedMustReportExactlyTheDuplicates` | [duplicate-unreported-after-site-change](bugs/duplicate-unreported-after-site-change.md) |
| GK2 | fixed | `TestFeedReportsADuplicateToAConsumerThatChangesSite` | [duplicate-unreported-after-site-change](bugs/duplicate-unreported-after-site-change.md) |
| GC6 | fixed | `TestFeedReportsADuplicateToAConsumerThatChangesSite` | [duplicate-unreported-after-site-change](bugs/duplicate-unreported-after-site-change.md) |
| GK3 | fixed | `TestIsolatedSiteDeliversNewEnvelopesAfterAnUndecidedStep`, `TestCursorDeliversEachStepOnceAfterItPassedUndecidedOnes` | [undecided-step-stops-isolated-feed](bugs/undecided-step-stops-isolated-feed.md) |
| GE12 | fixed | `TestQuotaCountsRecords`, `TestRecordBytesCountEachStepOnceDespiteWritesDuringTheBackfill` | [quota-ignores-records](bugs/quota-ignores-records.md) |
| GT1 | fixed | `TestStatusOfAnOwedEnvelopeIsReadWithoutItsHistory`, `TestPageOfOwedRecordsReadsABoundedSizeOfSteps`, `TestLongEnvelopeIsLoadedWithoutItsSteps` | [long-envelope-stalls-catch-up](bugs/long-envelope-stalls-catch-up.md) |
| GT4 | fixed | `TestLongNamesDoNotExceedTheHistoryCache`, `TestCompactHistoriesOfAllShardsShareOneLimit` | [long-names-exceed-the-cache](bugs/long-names-exceed-the-cache.md) |
| GT5 | fixed | `TestRecordsThatAreArchivedAtOnceAreChargedToTheMemoryBudget`, `TestVerificationWithoutTheRecordDoesNotAllocateIt` | [archiving-is-bounded-by-count](bugs/archiving-is-bounded-by-count.md) |
| GS17 | fixed | `TestResponseThatWaitsForItsClientIsChargedToTheMemoryBudget`, `TestLargeListPageIsChargedAndStreamed` | [slow-reads-are-not-charged](bugs/slow-reads-are-not-charged.md) |
| GS4 | fixed | `TestTenantThatFloodsEveryClassLeavesMemoryForAnother` | [tenant-share-is-per-class](bugs/tenant-share-is-per-class.md) |
| GT2 | fixed | `TestConcurrentChecksOfASmallFileShareOneRead` | [parallel-signers-repeat-file-checks](bugs/parallel-signers-repeat-file-checks.md) |
| GT3 | fixed | `TestSimultaneousExpiriesArePacedLikeTheirBulkSend` | [simultaneous-expiry-is-not-paced](bugs/simultaneous-expiry-is-not-paced.md) |
| GT6 | fixed | `TestIdleLongPollsCauseNoCallPerShard`, `TestIdleLongPollGetsItsEventAtOnceAfterAFault` | [idle-polls-call-every-shard](bugs/idle-polls-call-every-shard.md) |
| GE6 | fixed | `TestRebuiltSiteIsReadyOnlyOnceItCanServeItsRecords`, `TestPeerIsPreferredOnlyIfItServesMore` | [rebuilt-site-is-ready-without-files](bugs/rebuilt-site-is-ready-without-files.md) |
| GT7 | fixed | `TestDocumentOfABulkSendCrossesTheLinkOnceInACatchUp` | [shared-document-crosses-per-node](bugs/shared-document-crosses-per-node.md) |
| GE7 | fixed | `TestGracefulRestartInSyncWithADeadNodeKeepsListsComplete` | [graceful-restart-awaits-dead-voter](bugs/graceful-restart-awaits-dead-voter.md) |
| HP1 | fixed | `TestNewShownCopyDoesNotReplaceTheSignedVersion`, `TestShownCopyThatIsSignedWithoutReplacesAfterAnotherViewIsCurrent`, `TestShownCopyIsNewContentWhenItIsSigned` | [shown-copy-blocks-signed-version](bugs/shown-copy-blocks-signed-version.md) |
| NI1 | fixed | `TestRecoveredStepIsDeliveredOnceInAChainOfCursors`, `TestCursorSkipsOnlyTheRecoveredStepsThatItHasDelivered`, `TestRestoredStepIsSkippedOnlyWithProofOfItsDelivery` | [recovered-step-is-delivered-twice](bugs/recovered-step-is-delivered-twice.md) |
| NI2 | fixed | `TestReadDoesNotGoBackwardsAfterTheTakeoverOfARestoredSite`, `TestRebootedSiteTakesOverAnUnmirroredLogOnlyAfterAConfirmation` | [restored-site-takeover-goes-backwards](bugs/restored-site-takeover-goes-backwards.md) |
| NI3 | fixed | `TestCreateInFlightBesideAnImportIsAcceptedByAnIsolatedSite` | [import-abandons-other-creates](bugs/import-abandons-other-creates.md) |
| K36b | fixed | `TestStepInFlightWhileTwoDisksFillAtOnceBlocksNoShard`, `TestOnlyAnAllowedFileUsesTheFirstHalfOfTheReserve` | [step-in-flight-blocks-full-site](bugs/step-in-flight-blocks-full-site.md) |
| SX1 | fixed | `TestFewBytesToASlowNodeAreNoCongestion`, `TestSeedingResumesAfterTheSendingLeaderFails`, `TestUploadsToASlowSiteGetNo429ForTheLink` | [slow-site-looks-like-a-full-link](bugs/slow-site-looks-like-a-full-link.md) |
| HT3 | fixed | `TestHoldForAMergeEndsBeforeTheBacklogUnlessItHasForked` | [uncommitted-tail-is-merged](bugs/uncommitted-tail-is-merged.md) |
| EE3 | fixed | `TestDiskThatIsCheckedBeforeAnyComparisonIsProvenLater`, `TestOldDiskThatIsCheckedBeforeAnyComparisonIsNeverProven` | [refuting-voter-is-not-counted](bugs/refuting-voter-is-not-counted.md) |
| EE4 | fixed | `TestPartialGrantCoversACreateThatPrecedesAnEnvelopeWithASkippedStep` | [kept-create-behind-backlog](bugs/kept-create-behind-backlog.md) |
| HU1 | fixed | `TestForwardedMergeOmitsTheCommonSteps`, `TestForwardedMergeSendsManyMissingStepsInPieces`, `TestEnvelopeIsPartialBetweenTwoPiecesOfAForwardedMerge` | [merge-sends-whole-chain](bugs/merge-sends-whole-chain.md) |
| TW2 | fixed | `TestCutDuringAResumedBulkSendDoesNotBlockTheOtherSite` | [definite-results-block-both-sites](bugs/definite-results-block-both-sites.md) |
| K15 | fixed | `TestReferencedFileWithoutACopyIsUnavailable`, `TestSealVerifiesTheBytesOfEveryFile`, `TestCheckReadsALargeFileAgain`, `TestSignatureVerifiesTheFilesAtBothSites`, `TestRequestBeyondItsBudgetFindsRecentDamage`, `TestLongCheckOfARecordIsNeverSilentFor4Seconds` | [damaged-file-answers](bugs/damaged-file-answers.md) |
| TR2 | fixed | `TestCreatesThatWereResetDuringAPauseAreNotAppliedOverHTTP2` | [close-alert-hides-request-age](bugs/close-alert-hides-request-age.md) |
| CI25b | fixed | `TestFollowerWithOtherInputsLacksNoAcknowledgedTwoSiteStep`, `TestStateIsConfirmedBeforeEachShipment` | [divergence-at-a-transfer](bugs/divergence-at-a-transfer.md#ci25b-an-echo-before-each-shipment) |
| JB9 | fixed | `TestPruneKeepsBundleThatIsUploadedDuringIt` | [prune-beside-first-upload](bugs/prune-beside-first-upload.md) |
| JB6 | fixed | `TestDamagedBundlesPreventInSyncAfterADeclaration`, `TestBundlesWithAcceptedLossesAllowInSync` | [declaration-hides-damaged-bundles](bugs/declaration-hides-damaged-bundles.md) |
| JB3 | fixed | `TestTransientFailureOfOneObjectIsNoDamageBeforeTimeout` | [throttled-object-counts-as-damaged](bugs/throttled-object-counts-as-damaged.md) |
| JB2 | fixed | `TestReadersFollowASealKeyRotation` | [rotation-makes-repository-damaged](bugs/rotation-makes-repository-damaged.md) |
| JB5 | fixed | `TestRunIsCompleteWithoutEnvelopeOfDestroyedSite` | [destroyed-site-blocks-complete-runs](bugs/destroyed-site-blocks-complete-runs.md) |
| JB1 | fixed | `TestClosedConnectionsAreRetried` | [closed-connection-is-not-retried](bugs/closed-connection-is-not-retried.md) |
| JB4 | fixed | `TestLateCheckpointWriteFindsItsSegments` | [late-checkpoint-write](bugs/late-checkpoint-write.md) |
| JB7 | fixed | `TestVerifyFailsForEmptyRepository` | [verify-accepts-empty-repository](bugs/verify-accepts-empty-repository.md) |
| JB8 | fixed | `TestDeclarationAcceptsNoLostFileThatAnEnvelopeStillLists` | [declaration-accepts-other-lost-files](bugs/declaration-accepts-other-lost-files.md) |
| JK1 | fixed | `TestRestartWithAnotherEndpointNeedsAnAttach`, `TestNodesMayHaveDifferentEndpoints` | [restart-with-other-endpoint](bugs/restart-with-other-endpoint.md) |
| JK2 | fixed | `TestFullNodeDoesNotSuspendTheTimeoutOfARestoreInAnOutage` | [full-node-suspends-restore-timeout](bugs/full-node-suspends-restore-timeout.md) |
| JK3 | fixed | `TestFullRunCorrectsTombstoneWithTimeOfLastStep` | [purged-since-misses-old-tombstone](bugs/purged-since-misses-old-tombstone.md) |
| JK4 | fixed | `TestExportOfSeveralEnvelopesCanBeRepeated` | [export-of-several-ids-is-not-repeatable](bugs/export-of-several-ids-is-not-repeatable.md) |
| JC2 | fixed | `TestStalledLastWriteIsNoRestore` | [needless-fork](bugs/needless-fork.md#jc2-a-stalled-write-looked-like-a-power-loss) |
| JH6 | fixed | `TestDeadlineInsideADisputeIsNeitherPassedNorValid`, `TestTokenWhoseExpiryIsDisputedGetsNoFinalAnswer` | [disputed-time-decides-tokens](bugs/disputed-time-decides-tokens.md) |
| JC1 | fixed | `TestNodeWithoutAQuorumGivesNoFinalAnswerForAKeyThatItMayHaveMissed` | [missed-key-gives-401](bugs/missed-key-gives-401.md) |
| JP1 | fixed | `TestDelayWithoutPacketLossDoesNotDelayTheVerdictOnACut`, `TestCutOfALossyLinkGivesVerdict`, `TestFlappingLink` | [lossy-link-gives-verdict](bugs/lossy-link-gives-verdict.md) |
| JP5 | fixed | `TestOneLocationDisputesNoDeadlineOfAConfirmedTime`, `TestTokenWhoseExpiryIsDisputedGetsNoFinalAnswer` | [disputed-time-decides-tokens](bugs/disputed-time-decides-tokens.md#jp5-one-wrong-clock-refused-every-new-link) |
| JH1 | fixed | `TestCallAfterASingleSiteReceiptReportsThatSite` | [client-forgets-single-site-receipt](bugs/client-forgets-single-site-receipt.md) |
| JE1 | fixed | `TestUncommittedRowsOfAReturnedNodeDoNotOpenAfterABulkVoid`, `TestDecideChain` | [merge-opens-rows-after-bulk-void](bugs/merge-opens-rows-after-bulk-void.md) |
| JH8 | fixed | `TestRefusedWritesDoNotEvictACreateWithAnUnknownOutcome` | [refusals-evict-unknown-create](bugs/refusals-evict-unknown-create.md) |
| JM1 | fixed | `TestDuplicateIsReportedOnceToAConsumerThatAlternatesInACatchUp` | [duplicate-event-repeats](bugs/duplicate-event-repeats.md) |
| JM2 | fixed | `TestOnlyATakeoverThatIsNotIngestedAbandonsCreates` | [ingested-takeover-abandons-creates](bugs/ingested-takeover-abandons-creates.md) |
| JM3 | fixed | `TestFeedReportsADuplicateToAConsumerThatChangesSite` | [duplicate-event-and-old-consumers](bugs/duplicate-event-and-old-consumers.md) |
| JE2 | fixed | `TestSiteDeliversMirroredCreatesBehindAnUndecidedStepInAOneWayCut` | [mirrored-create-behind-undecided-step](bugs/mirrored-create-behind-undecided-step.md) |
| JF2 | fixed | `TestWriteOnADelayedConnectionDoesNotReviveAFile` | [delayed-connection-revives-file](bugs/delayed-connection-revives-file.md) |
| JF3 | fixed | `TestNodeRefusesWritesJustAfterALongSuspension` | [suspension-hides-late-write](bugs/suspension-hides-late-write.md) |
| JF4 | fixed | `TestUploadKeepsItsProofThroughRepairsInACut` | [repairs-lose-proof-of-upload](bugs/repairs-lose-proof-of-upload.md) |
| JF5 | fixed | `TestErasureIsNotReportedWhileANodeHasALateCopy` | [late-copy-outlasts-erasure](bugs/late-copy-outlasts-erasure.md) |
| JF6 | fixed | `TestBacklogYieldsToLiveFilesOnTheNetworkOfItsSite`, `TestBacklogYieldsToStarvedWritesOnlyWhileThatMayHelp` | [backlog-saturates-returning-site](bugs/backlog-saturates-returning-site.md) |
| JN2 | fixed | `TestFetchClientGetsEarlyHintsInsteadOfContinue` | [interim-response-breaks-fetch](bugs/interim-response-breaks-fetch.md) |
| JN3 | fixed | `TestLongCheckWaitsForNoOtherTenant`, `TestSharedCheckOutlastsTheRequestThatBeganIt` | [large-reads-block-other-tenant](bugs/large-reads-block-other-tenant.md) |
| JN4 | fixed | `TestFileThatSeveralStepsListIsCheckedOnce` | [repeated-file-is-checked-per-step](bugs/repeated-file-is-checked-per-step.md) |
| JN6 | fixed | `TestSlowTransferThatAdvancesDoesNotHoldUpASecond`, `TestHealthyNodeTakesOverTheClaimOfADegradedOne` | [slow-node-holds-transfer-claim](bugs/slow-node-holds-transfer-claim.md) |
| JL1 | fixed | `TestUpdateThatLosesToAConcurrentReleaseReportsItsOtherChanges`, `TestPartlyAppliedCommandIsNotRecordedAsRefused` | [refused-outcome-of-applied-command](bugs/refused-outcome-of-applied-command.md) |
| JL2 | fixed | `TestRefusedRetryKeepsTheUnknownOutcomeOfASharedRecord` | [refused-outcome-of-applied-command](bugs/refused-outcome-of-applied-command.md) |
| JL3 | fixed | `TestHalfOfASiteIsNotReadyWithoutTheOtherSite` | [half-site-is-ready-without-its-peer](bugs/half-site-is-ready-without-its-peer.md) |
| JL4 | fixed | `TestFenceIsRefusedWhileTheOtherSiteLacksQuorums` | [fence-beside-site-without-quorums](bugs/fence-beside-site-without-quorums.md) |
| JH2 | fixed | `TestShownCopyIsNewContentWhenItIsSigned` | [shown-copy-blocks-signed-version](bugs/shown-copy-blocks-signed-version.md) |
| JH3 | fixed | `TestConditionalReleaseFailsIfAPlacementOutlastsIt` | [late-placement-outlasts-release](bugs/late-placement-outlasts-release.md) |
| JH5 | fixed | `TestRepeatsOfAPurgedBulkSendDoNotDelayTheErasure` | [bulk-repeats-delay-erasure](bugs/bulk-repeats-delay-erasure.md) |
| JU1 | fixed | `TestDeadNodeIsRemovedBesideANodeOfRelease03` | [dead-node-blocks-upgrade](bugs/dead-node-blocks-upgrade.md) |
| JU2 | fixed | `TestConfiguredArchiveNeedsItsMarkerWhileShardsAreUnknown`, `TestMixedSiteThatIsRebuiltAttachesItsConfiguredArchive` | [mixed-site-omits-archive](bugs/mixed-site-omits-archive.md) |
| JU3 | fixed | `TestNodeOfRelease03ConfirmsTheDiskOfAnUpgradedWitness` | [old-node-cannot-confirm-witness](bugs/old-node-cannot-confirm-witness.md) |
| JU4 | fixed | `TestAdoptedFirstGenerationRequestsTheScrub` | [crash-at-rise-skips-scrub](bugs/crash-at-rise-skips-scrub.md) |
| JU5 | fixed | `TestPermanentRefusalReachesAClientWithASlowBody` | [slow-repeat-misses-permanent-refusal](bugs/slow-repeat-misses-permanent-refusal.md) |
| JU6 | fixed | `TestShownCopyIsNewContentWhenItIsSigned` | [shown-copy-blocks-signed-version](bugs/shown-copy-blocks-signed-version.md) |
| JU7 | fixed | `TestGroupsShrinkToThreeBesideANodeWithALostRoute` | [lost-route-leaves-four-replicas](bugs/lost-route-leaves-four-replicas.md) |
| JH7 | fixed | `TestDisputedTimeDoesNotReviveADeletedFile` | [disputed-time-is-taken-for-certain](bugs/disputed-time-is-taken-for-certain.md) |
| JH9 | fixed | `TestPruneKeepsARecentPurgeAtADisputedTime` | [disputed-time-is-taken-for-certain](bugs/disputed-time-is-taken-for-certain.md) |
| JH11 | fixed | `TestErasureIsNotReportedByADisputedTime` | [disputed-time-is-taken-for-certain](bugs/disputed-time-is-taken-for-certain.md) |
| JP2 | fixed | `TestShownCopyBesideItsSuccessorStaysReplaced` | [shown-copy-blocks-signed-version](bugs/shown-copy-blocks-signed-version.md) |
| JP3 | fixed | `TestCheckedShownCopyIsNewContentWhenItIsSigned` | [shown-copy-blocks-signed-version](bugs/shown-copy-blocks-signed-version.md) |
| JP4 | fixed | `TestFenceIsRefusedWhileTheOtherSiteLacksQuorums`, `TestFenceInALinkCutNeedsAllButOneNodeOfTheOtherSite` | [fence-beside-site-without-quorums](bugs/fence-beside-site-without-quorums.md) |
| JP8 | fixed | `TestHalfOfASiteThatHasTakenOverStaysReady` | [half-site-is-ready-without-its-peer](bugs/half-site-is-ready-without-its-peer.md) |
| JR1 | fixed | `TestAnchorThatMissedADetachmentProvesNothingAfterAWipe` | [failed-anchor-write-is-trusted](bugs/failed-anchor-write-is-trusted.md) |
| JR2 | fixed | `TestDamagedReplicaOfANodeThatMissedTheAcknowledgementIsKept` | [damaged-replica-misses-acknowledgement](bugs/damaged-replica-misses-acknowledgement.md) |
| JR3 | fixed | `TestDeclarationAcceptsNoLostFileThatAnEnvelopeStillLists` | [declaration-accepts-other-lost-files](bugs/declaration-accepts-other-lost-files.md) |
| JR4 | fixed | `TestRecoveryRestoresTheModeThatPrecededAFenceForQuorums` | [recovery-ends-drain](bugs/recovery-ends-drain.md) |
| JR5 | fixed | `TestDiskOfALostHistoryWithALaterEpochIsQuarantined` | [lost-history-has-later-epoch](bugs/lost-history-has-later-epoch.md) |
| JR6 | fixed | `TestFirstOfTwoLiveWitnessesAllowsNoTakeoverAgainstTheGrantOfTheSecond`, `TestAnswerToALaterQueryOfAnotherWitnessRestartsTheQuery` | [two-live-witnesses](bugs/two-live-witnesses.md) |
| JT1 | fixed | `TestMetadataOfAVoidHasTheLimitOfSharedMembers` | [bulk-void-multiplies-metadata](bugs/bulk-void-multiplies-metadata.md) |
| JT2 | fixed | `TestForwardedCallHasALimitInBytes` | [forwarded-call-has-no-byte-limit](bugs/forwarded-call-has-no-byte-limit.md) |
| JH4 | fixed | `TestNewQuotaAppliesAtOnceBesideASlowNode` | [obsolete-quota-beside-a-slow-meter](bugs/obsolete-quota-beside-a-slow-meter.md) |
| JH10 | fixed | `TestOnlyARepeatIsExemptFromAFullAllowance` | [named-files-lift-the-allowance](bugs/named-files-lift-the-allowance.md) |
| JN1 | fixed | `TestMetadataOfAVoidHasTheLimitOfSharedMembers` | [bulk-void-refuses-after-voiding](bugs/bulk-void-refuses-after-voiding.md) |
| JN5 | fixed | `TestSlowTransfersLeaveRoomForManySigners` | [slow-transfers-refuse-signers](bugs/slow-transfers-refuse-signers.md) |
| JP9 | fixed | `TestPurgeGetsNoDisputedTime` | [purge-at-disputed-time-is-backdated](bugs/purge-at-disputed-time-is-backdated.md) |
| JQ1 | fixed | `TestAcceptedLossesAllowInSyncBesideTwoDeadNodes` | [accepted-loss-beside-dead-nodes](bugs/accepted-loss-beside-dead-nodes.md) |
| JQ2 | fixed | `TestAcceptedLossesAllowInSyncAfterArchiveAfterIsRaised` | [longer-archive-after-postpones-repairs](bugs/longer-archive-after-postpones-repairs.md) |
| JQ3 | fixed | `TestFullRunReadsOnlyTombstonesOfRetainedPurgesConcurrently` | [full-run-reads-retained-purges-serially](bugs/full-run-reads-retained-purges-serially.md) |
| JQ4 | fixed | `TestInterruptionEndsRetriesOfLockRequests` | [interrupted-backup-waits-for-retry-timeout](bugs/interrupted-backup-waits-for-retry-timeout.md) |
| JQ6 | fixed | `TestAbandonedRequestDoesNotRestartSharedCheck` | [abandoned-read-restarts-shared-check](bugs/abandoned-read-restarts-shared-check.md) |
| JV1 | fixed | `TestRowForwardedToSiteAIsAcceptedInACutWithoutTheWitness` | [forwarded-create-is-refused](bugs/forwarded-create-is-refused.md) |
| JV2 | fixed | `TestDuplicateIsReportedOnceAfterADeferredCreate` | [duplicate-event-repeats-after-deferred-create](bugs/duplicate-event-repeats-after-deferred-create.md) |
| JL6 | fixed | `TestRefusedReleaseDoesNotInterruptAHold` | [late-placement-outlasts-release](bugs/late-placement-outlasts-release.md#jl6-the-first-fix-answered-409) |
| JL5 | fixed | `TestUnequalArchivesCauseNoCycleOfFetchingAndEvicting` | [eviction-test-starts-a-move](bugs/eviction-test-starts-a-move.md) |
| GO11 | fixed | `TestDecommissionKeepsTheOnlyDisksOfAnEnvelope` | [decommission-gave-up-only-disks](bugs/decommission-gave-up-only-disks.md) |
| GO10 | fixed | `TestShardWaitsForAReplacedVoterUntilItReturns` | [replacement-ended-wait-for-disk](bugs/replacement-ended-wait-for-disk.md) |
| GK6 | fixed | `TestOnlyAConfirmedLossGivesUpTheVotersOfAnEnvelope` | [replaced-machines-lost-envelopes](bugs/replaced-machines-lost-envelopes.md) |
| GK7 | fixed | `TestOnlyAConfirmedLossGivesUpTheVotersOfAnEnvelope` | [recover-gave-up-replaced-machines](bugs/recover-gave-up-replaced-machines.md) |
| GK9 | fixed | `TestOnlyAConfirmedLossGivesUpTheVotersOfAnEnvelope` | [recover-ignored-stopped-voters](bugs/recover-ignored-stopped-voters.md) |
| GO14 | fixed | `TestShardWaitsForAReplacedVoterUntilItReturns` | [retired-shard-forgot-down-node](bugs/retired-shard-forgot-down-node.md) |
| GF1 | fixed | `TestDecommissionKeepsTheNodeWithTheLastIntactCopy`, `TestMisplacedFileCountsAsCopiedOnceAWriteQuorumHasReadIt` | [decommission-removes-last-intact-copy](bugs/decommission-removes-last-intact-copy.md) |
| GL7 | fixed | `TestHandoffKeepsACopyUntilAllReplicasHaveReadTheirs` | [handoff-deletes-last-readable-copy](bugs/handoff-deletes-last-readable-copy.md) |
| GV18 | fixed | `TestDeclarationNeedsTheLocationToWhichTheArchiveWasMoved`, `TestSiteOnDisksFromBeforeAMoveAwaitsTheNewLocation`, `TestPeerKnowsOfAMoveOnceAnIdleSiteIsInSync`, `TestUpgradeScrubsAnArchiveAndOutdatesItsFormerLocation`, `TestOnlyTheLatestCopyOfAnArchiveEndsTheWaitForIt` | [declaration-trusts-abandoned-archive](bugs/declaration-trusts-abandoned-archive.md) |
| GX9 | fixed | `TestMoveToAnotherServerIsReadBackBeforeTheSiteIsInSync` | [audit-checks-former-endpoint](bugs/audit-checks-former-endpoint.md) |
| GE4 | fixed | `TestBundleSettlesOwedFilesOnlyAfterItWasReadBack`, `TestUpgradeScrubsAnArchiveAndOutdatesItsFormerLocation` | [catch-up-bundle-never-read](bugs/catch-up-bundle-never-read.md) |
| GV4 | fixed | `TestSiteWithALostArchiveIsNotInSyncAndStopsADrain` | [lost-archive-in-sync](bugs/lost-archive-in-sync.md) |
| GV5 | fixed | `TestReplacedArchiveCountsAsDamagedUntilItIsComplete` | [replaced-archive-reports-no-damage](bugs/replaced-archive-reports-no-damage.md) |
| GF9 | fixed | `TestRebuildKeepsAnUploadWhoseCopiesWereRepairedAndRestored`, `TestRepairFromOneConfirmedCopyTakesTheProofOfThePeerSite` | [rebuild-omits-restored-uploads](bugs/rebuild-omits-restored-uploads.md) |
| GB18 | fixed | `TestTakeoverInsideARestoredChainNeitherExpiresNorSignsIt`, `TestRepeatedRestoreCompletesTheEnvelopesThatAFailoverHasSplit` | [takeover-splits-restored-chain](bugs/takeover-splits-restored-chain.md) |
| GL4 | fixed | `TestTakeoverInsideARestoredChainNeitherExpiresNorSignsIt`, `TestMergeOfAPartialChainStaysPartial` | [takeover-splits-merged-chain](bugs/takeover-splits-merged-chain.md) |
| GL1 | fixed | `TestOutvotedSiteStaysOutvoted`, `TestDisputedExpiryNeitherExpiresNorAcceptsAnAction`, `TestDisputedEndOfRetentionAllowsNoPurge` | [outvoted-site-decides-the-time](bugs/outvoted-site-decides-the-time.md) |
| GL6 | fixed | `TestDecommissionWaitsIfItsHostFailsAfterwards`, `TestNewGroupsBesideADeadHostGiveNoHostAMajority` | [decommission-gives-a-host-a-majority](bugs/decommission-gives-a-host-a-majority.md) |
| GO8 | fixed | `TestDeadNeighborIsNoFailureDomainOfADecommission` | [dead-node-counts-as-a-domain](bugs/dead-node-counts-as-a-domain.md) |
| GO1 | fixed | `TestReplacementInASiteOfSixLeavesThreeReplicas`, `TestMemberChangesLeaveOddGroupsWithoutAHostMajority` | [groups-stay-at-four-replicas](bugs/groups-stay-at-four-replicas.md) |
| GO2 | fixed | `TestFiveReplicasShareAHostOnlyIfTheRacksRequireItAndAreThenCounted` | [uneven-racks-share-hosts](bugs/uneven-racks-share-hosts.md) |
| GL8 | fixed | `TestMergedReleaseEndsOnlyThePlacementThatItHasRead`, `TestJoinKeepsEveryPlacementThatNoReleaseHasRead`, `TestRevisionOfLostHistoryReleasesNothing` | [old-release-ends-newer-hold](bugs/old-release-ends-newer-hold.md) |
| GS11 | fixed | `TestTenantIDSelectsItsTenant`, `TestRevocationOfTenantIDRevokesItsTokens` | [hold-on-tenant-id-protects-nothing](bugs/hold-on-tenant-id-protects-nothing.md) |
| GB4 | fixed | `TestRestoreEndsNoRestrictionOfItsTarget`, `TestLegacyHoldOfOtherClusterOutlastsUnrelatedRelease` | [restore-ends-hold-of-target](bugs/restore-ends-hold-of-target.md) |
| GB12 | fixed | `TestBackupTakesReleaseOnlyOnceBothSitesHaveIt`, `TestBackupKeepsHoldWhoseReleaseTheClusterHasLost`, `TestBackupFollowsClusterExceptForLostPlacements` | [backup-drops-hold-that-cluster-keeps](bugs/backup-drops-hold-that-cluster-keeps.md) |
| GE11 | fixed | `TestRestoreEndpointReleasesNoHold` | [restore-endpoint-releases-hold](bugs/restore-endpoint-releases-hold.md) |
| GH4 | fixed | `TestRepeatedPlacementChangesNothing` | [repeated-placement-revives-hold](bugs/repeated-placement-revives-hold.md) |
| GS5 | fixed | `TestTenantUpdateEndsOldRestrictionsAfterManyReleases`, `TestFullPolicyRefusesOnlyPlacements` | [release-of-old-tenant-hold-has-no-effect](bugs/release-of-old-tenant-hold-has-no-effect.md) |
| GL9 | fixed | `TestOnlyClusterVersion5ForgetsReleases` | [damaged-disk-revives-released-hold](bugs/damaged-disk-revives-released-hold.md) |
| GB22 | fixed | `TestRestoreOfPurgedEnvelopeOmitsItsReleasedHold` | [restore-revives-hold-of-purged-envelope](bugs/restore-revives-hold-of-purged-envelope.md) |
| GB3 | fixed | `TestBackupIsIncompleteWhileOnlyExpressCopiesHaveSteps` | [complete-run-omits-express-copies](bugs/complete-run-omits-express-copies.md) |
| GE3 | fixed | `TestBackupIsIncompleteWhileShardMayLackEnvelopes` | [complete-run-of-doubted-shard](bugs/complete-run-of-doubted-shard.md) |
| GB9 | fixed | `TestFollowerFailsWhileRepositoryIsEmptied`, `TestDirectoryRepositoryRefusesWritesWhileUnmounted` | [follower-fills-unmounted-directory](bugs/follower-fills-unmounted-directory.md) |
| GX4 | fixed | `TestS3RefusesUploadThatChangesInTransit` | [upload-without-checksum](bugs/upload-without-checksum.md) |
| GB2 | fixed | `TestIncrementalBackupStoresRestoredTombstones`, `TestBackupCursorIsVoidOnceAfterRiseToCorrectedRules` | [restored-tombstones-not-backed-up](bugs/restored-tombstones-not-backed-up.md) |
| GB1 | fixed | `TestSlowRunDropsNoRecordOfLaterRun`, `TestVerifyNamesObjectThatWasPutBack`, `TestRepositoryOfFirstFormatIsReadAndRaised`, `TestRestoreEqualsClusterAfterRandomOverlappingAndKilledCommands` | [overlapping-runs-damage-inventory](bugs/overlapping-runs-damage-inventory.md) |
| GB5 | fixed | `TestPolicyOfPurgedEnvelopeIsNeverDamage` | [killed-run-leaves-unrecorded-policy](bugs/killed-run-leaves-unrecorded-policy.md) |
| GB10 | fixed | `TestMissingSealKeyOrPurgedBundleCostsNothingElse`, `TestDamagedSourceOrDescriptorCostsNoEnvelope`, `TestRepositoryOfFirstFormatIsReadAndRaised` | [damaged-source-blocks-repository](bugs/damaged-source-blocks-repository.md) |
| GB21 | fixed | `TestPurgeOfForkHasTimeOfItsResolution`, `TestPruneCorrectsTombstoneWithTimeOfLastStep`, `TestPruneCorrectsTombstoneWhoseBundleLacksLastStep` | [resolved-purge-has-old-time](bugs/resolved-purge-has-old-time.md) |
| GB13 | fixed | `TestDeletedFormerBranchIsReportedAfterItsEnvelopeChanges` | [deleted-former-branch-unreported](bugs/deleted-former-branch-unreported.md) |
| GB7 | fixed | `TestFullRunReplacesDeletedSharedFile` | [full-run-keeps-missing-shared-file](bugs/full-run-keeps-missing-shared-file.md) |
| GX8 | fixed | `TestErrorPageOfProxyProvesNoAbsence` | [proxy-404-counts-as-absence](bugs/proxy-404-counts-as-absence.md) |
| GB6 | fixed | `TestRepeatedExportReplacesOnlyEarlierVersions` | [repeated-export-keeps-old-version](bugs/repeated-export-keeps-old-version.md) |
| GB15 | fixed | `TestEveryReaderRefusesRepositoryWithoutCompleteRun` | [export-ignores-incomplete-repository](bugs/export-ignores-incomplete-repository.md) |
| GB19 | fixed | `TestEveryReaderRefusesRepositoryWithoutCompleteRun` | [restore-accepts-incomplete-repository](bugs/restore-accepts-incomplete-repository.md) |
| GC1 | fixed | `TestBulkVoidIsCompleteOnlyOnceTheReturnedSiteHasItsVoids`, `TestBulkVoidIsNotCompleteWhileASignedFileIsOwed` | [bulk-void-complete-at-one-site](bugs/bulk-void-complete-at-one-site.md) |
| GC3 | fixed | `TestReattachedFileCountsUnderItsNameFromCorrectedRules`, `TestReplacedFileCannotBecomeTheLastOfItsName` | [reattached-file-is-not-tracked](bugs/reattached-file-is-not-tracked.md) |
| GE1 | fixed | `TestIDThatIsAnAddressNamesNoOtherPerson` | [old-address-signs-as-an-id](bugs/old-address-signs-as-an-id.md) |
| GS14 | fixed | `TestFullSpoolTakesEachRepairCommandOnce`, `TestChangesThatAnOutageRefusesHaveNoAuditRecord` | [full-audit-spool-blocks-repair](bugs/full-audit-spool-blocks-repair.md) |
| GF4 | fixed | `TestWriteReplacesAnUnreadableCopy`, `TestStoreStartsWithAPackThatCannotBeOpened` | [unreadable-pack-is-never-repaired](bugs/unreadable-pack-is-never-repaired.md) |
| GV2 | fixed | `TestLargeEnvelopeIsArchivedWithoutSpaceForItsBundle`, `TestRefusedSpoolWriteGivesTheSameBundle` | [bundle-spool-fills-disk](bugs/bundle-spool-fills-disk.md) |
| GE19 | fixed | `TestMigrationWithoutTheWitnessServesAtBothSites` | [migration-waits-for-the-witness](bugs/migration-waits-for-the-witness.md) |
| GE8 | fixed | `TestMigrationOfTheOnlyRunningSiteServesWithoutALossReport` | [migration-stops-the-survivor](bugs/migration-stops-the-survivor.md) |
| GL2 | fixed | `TestSeparatedHalfOfASiteServesNoReplacedGroup`, `TestAnyTwoQuorumsOfASiteIntersect` | [half-site-serves-replaced-group](bugs/half-site-serves-replaced-group.md) |
| GK4 | fixed | `TestSeparatedHalfOfASiteServesNoReplacedGroup`, `TestLostGroupCountsAsReplaced`, `TestReplacedGroupMeetsNoGroupCondition`, `TestRelayedCallKeepsTheGroupConditionOfItsCaller` | [replaced-group-serves-purged-envelopes](bugs/replaced-group-serves-purged-envelopes.md) |
| GL5 | fixed | `TestSeparatedHalfOfASiteServesNoReplacedGroup` | [decommission-leaves-old-group-serving](bugs/decommission-leaves-old-group-serving.md) |
| GK8 | fixed | `TestNodesThatMissedACommandDoNotContradictIt`, `TestNoRequestContradictsACommandUnderRandomFaults` | [fenced-site-acknowledges-writes](bugs/fenced-site-acknowledges-writes.md) |
| GS9 | fixed | `TestNodesThatMissedACommandDoNotContradictIt`, `TestNoRequestContradictsACommandUnderRandomFaults` | [resumed-node-accepts-revoked-token](bugs/resumed-node-accepts-revoked-token.md) |
| GS19 | fixed | `TestNodesThatMissedACommandDoNotContradictIt`, `TestNoRequestContradictsACommandUnderRandomFaults` | [resumed-node-ignores-new-quota](bugs/resumed-node-ignores-new-quota.md) |
| GO12 | fixed | `TestSeparatedNodeApprovesNoStopOfAnInvitedNode` | [safe-to-stop-trusts-stale-map](bugs/safe-to-stop-trusts-stale-map.md) |
| GF3 | fixed | `TestNodesThatJoinAGroupWithFormerCopiesAreNoProof` | [replaced-nodes-revive-purged-files](bugs/replaced-nodes-revive-purged-files.md) |
| GF6 | fixed | `TestComparisonWithoutAnAnswerOfTheShardsDoesNotReviveAFile` | [comparison-revives-purged-files](bugs/comparison-revives-purged-files.md) |
| GF2 | fixed | `TestUploadWithAWrongHashDoesNotReviveAFile` | [refused-upload-revives-purged-file](bugs/refused-upload-revives-purged-file.md) |
| GF8 | fixed | `TestRepairOfADamagedCopyFetchesOnlyAFileThatExists` | [repair-revives-purged-file](bugs/repair-revives-purged-file.md) |
| GL3 | fixed | `TestCopyWhoseUploadTimeIsAheadOfTheClockIsNoProof`, `TestUploadFromBeforeTheStartIsMeasuredByTheAgreedTime` | [wrong-clock-revives-purged-file](bugs/wrong-clock-revives-purged-file.md) |
| GF5 | fixed | `TestCleanupDeletesADamagedCopyOfAPurgedFile` | [damaged-copy-of-deleted-file-stays](bugs/damaged-copy-of-deleted-file-stays.md) |
| GD1 | fixed | `TestTombstonesOutliveAPackWithADamagedCopy` | [compaction-drops-needed-tombstones](bugs/compaction-drops-needed-tombstones.md) |
| GV10 | fixed | `TestErasureRewritesAPackWithAnIncompleteBatch`, `TestNoPurgedBytesRemainOnceReportedAfterKillsDuringWrites` | [torn-write-outlasts-purge](bugs/torn-write-outlasts-purge.md) |
| GE10 | fixed | `TestRefusedWritesToAPurgedEnvelopeDoNotDelayItsErasure`, `TestPinnedFileOfAPurgedEnvelopeHoldsBackTheWatermark`, `TestErasureFindsAFileWithoutQueueEntries` | [erasure-reported-before-cleanup](bugs/erasure-reported-before-cleanup.md) |
| GV12 | fixed | `TestErasureRemovesAFileWhoseHeaderARebuildHasSkipped`, `TestErasureRemovesUnknownLogPacksButNoWriteInProgress` | [orphaned-pack-outlasts-purge](bugs/orphaned-pack-outlasts-purge.md) |
| GV8 | fixed | `TestErasureIsReportedOnlyAfterTheUnfinishedBundlesAreGone`, `TestRebuiltSiteShowsAnEarlierPurgeUntilItsArchiveIsErased`, `TestListRemnants` | [unfinished-bundle-outlasts-purge](bugs/unfinished-bundle-outlasts-purge.md) |
| GV15 | fixed | `TestErasureRemovesReplacedFiles` | [replaced-files-outlast-purge](bugs/replaced-files-outlast-purge.md) |
| GV16 | fixed | `TestRebuiltSiteLeavesAnAbandonedConfiguredLocationEmpty` | [rebuild-attaches-abandoned-location](bugs/rebuild-attaches-abandoned-location.md) |
| GF7 | fixed | `TestCompactionContinuesAfterAPackThatFails` | [one-pack-stops-compaction](bugs/one-pack-stops-compaction.md) |
| GE2 | fixed | `TestOperatorTokenAloneRestoresNoUnsealedRecord`, `TestMalformedRecordIsListedAsSuch`, `TestOperatorTokenAloneCopiesNoSealedEnvelopeToOtherTenant` | [restore-endpoint-forges-records](bugs/restore-endpoint-forges-records.md) |
| GS1 | fixed | `TestFirstReadOfBackupHasAuditRecord` | [incomplete-backup-has-no-audit-record](bugs/incomplete-backup-has-no-audit-record.md) |
| GS6 | fixed | `TestAuditRecordOfTenantUpdateNamesEveryHold` | [audit-record-omits-holds](bugs/audit-record-omits-holds.md) |
| GS15 | fixed | `TestChangesThatAnOutageRefusesHaveNoAuditRecord` | [outage-floods-audit-log](bugs/outage-floods-audit-log.md) |
| GS12 | fixed | `TestKeyChangeDuringLinkCutRepeatsNoRecordID` | [audit-record-id-listed-twice](bugs/audit-record-id-listed-twice.md) |
| GH1 | fixed | `TestForwardedCreateThatTakesEffectIsNeverCalledNotApplied` | [forwarded-create-called-not-applied](bugs/forwarded-create-called-not-applied.md) |
| GK1 | fixed | `TestForwardedCreateThatTakesEffectIsNeverCalledNotApplied` | [forwarded-create-called-not-applied](bugs/forwarded-create-called-not-applied.md) |
| GH6 | fixed | `TestFeedWaitsForAnUndecidedCreateWithTheSameKey` | [catch-up-omits-duplicate-of](bugs/catch-up-omits-duplicate-of.md) |
| GH7 | fixed | `TestGrantedStepStaysFinalAfterResyncAndTheNextDetach` | [resync-ends-finality](bugs/resync-ends-finality.md) |
| GL10 | fixed | `TestCursorIsLostIfAnEarlierTimeReusesItsPosition`, `TestCursorAtALostRowStaysValidAfterAReseeding` | [cursor-survives-restore-with-earlier-clock](bugs/cursor-survives-restore-with-earlier-clock.md) |
| GE18 | fixed | `TestRepeatAtOneURLNamesTheSitesOfEarlierAttempts`, `TestTransportDoesNotReplayACreate`, `TestHAProxyClosesTheRequestOfAPausedNodeAndMarksItsRepeat` | [load-balancer-duplicates-create](bugs/load-balancer-duplicates-create.md) |
| GE5 | fixed | `TestConcurrentCallWithOneKeyReportsTheRunningAttempt` | [concurrent-calls-with-one-key](bugs/concurrent-calls-with-one-key.md) |
| GC4 | fixed | `TestSessionReadFollowsEventsAndListItems` | [session-read-behind-event](bugs/session-read-behind-event.md) |
| GS16 | fixed | `TestReleaseNeedsNoRevisionHeaderOverEitherProtocol` | [release-fails-over-http2](bugs/release-fails-over-http2.md) |
| GC2 | fixed | `TestUnfinishedLineKeepsItsIdentity` | [import-second-line-wins](bugs/import-second-line-wins.md) |
| GC8 | fixed | `TestParentOfALinkedWorkingDirectoryIsPhysical` | [import-reads-other-directory](bugs/import-reads-other-directory.md) |
| GC10 | fixed | `TestFailureOfThisMachineIsNoVerdict`, `TestCommandsUnderUnusualSettings` | [import-exhausts-descriptors](bugs/import-exhausts-descriptors.md) |
| GC12 | fixed | `TestCommandsUnderUnusualSettings` | [import-dry-run-disagrees](bugs/import-dry-run-disagrees.md) |
| GE17 | fixed | `TestKeyOfAnImportIsReserved` | [create-takes-import-identity](bugs/create-takes-import-identity.md) |
| GE13 | fixed | `TestLinkOfAPendingSealKeyIsValidUntilALaterRotation` | [link-refused-during-rotation](bugs/link-refused-during-rotation.md) |
| GV17 | fixed | `TestHintOfADamagedBundleFindsAnIntactOne` | [hint-selects-damaged-bundle](bugs/hint-selects-damaged-bundle.md) |
| GH5 | fixed | `TestUploadOfAnEvictedFileIsNotNew` | [evicted-file-counts-as-new](bugs/evicted-file-counts-as-new.md) |
| GS3 | fixed | `TestUnlistedFilesOfAnOpenEnvelopeRefuseNoSigner`, `TestUploadsForAnEnvelopeThatIsNotOpenFillTheAllowance`, `TestDocumentOfAPurgedEnvelopeIsNoUnreferencedUpload` | [purged-files-count-as-unreferenced](bugs/purged-files-count-as-unreferenced.md) |
| GC7 | fixed | `TestUnlistedFilesOfAnOpenEnvelopeRefuseNoSigner` | [conflicts-fill-the-allowance](bugs/conflicts-fill-the-allowance.md) |
| GS20 | fixed | `TestListedFileAndRepeatedUploadAreAcceptedOverTheAllowance` | [repeat-is-refused-for-its-own-file](bugs/repeat-is-refused-for-its-own-file.md) |
| GS18 | fixed | `TestMultipartCreateIsNotRefusedForItsOwnFiles` | [request-is-refused-for-its-own-parts](bugs/request-is-refused-for-its-own-parts.md) |
| GS2 | fixed | `TestUploadThatTheOtherSiteListsLateStopsCounting` | [listed-file-still-counts](bugs/listed-file-still-counts.md) |
| GS10 | fixed | `TestMeterReleasesMoreListedUploadsThanItKeeps` | [summed-uploads-stay-unreferenced](bugs/summed-uploads-stay-unreferenced.md) |
| GC11 | fixed | `TestUploadAfterAVersionConflictNamesItsEnvelope` | [sign-by-address-uploads-without-envelope](bugs/sign-by-address-uploads-without-envelope.md) |
| GS13 | fixed | `TestOldQuotaVerdictRefusesNoCreateBesideASlowMeter` | [old-quota-verdict](bugs/old-quota-verdict.md) |
| GS8 | fixed | `TestListedFileAndRepeatedUploadAreAcceptedOverTheAllowance` | [post-of-listed-file-is-refused](bugs/post-of-listed-file-is-refused.md) |
| GO13 | fixed | `TestStalledFileChannelIsACriticalFinding` | [status-misses-stalled-file-channel](bugs/status-misses-stalled-file-channel.md) |
| GE9 | fixed | `TestShardsInDoubtAreCriticalAndDoNotCountAsServing` | [doubt-is-no-critical-finding](bugs/doubt-is-no-critical-finding.md) |
| GO4 | fixed | `TestStopIsUnsafeBesideANodeWithALostRoute` | [stop-beside-lost-route](bugs/stop-beside-lost-route.md) |
| GO7 | fixed | `TestDrainFailsInTimeAndMovesNothingToASiteWithoutQuorums` | [drain-to-site-without-quorum](bugs/drain-to-site-without-quorum.md) |
| GO3 | fixed | `TestFenceIsRefusedWhileTheFencedSiteIsStopped` | [fence-beside-stopped-fenced-site](bugs/fence-beside-stopped-fenced-site.md) |
| GO5 | fixed | `TestNodeWithoutARouteReportsTheOtherSite` | [status-of-node-without-route](bugs/status-of-node-without-route.md) |
| GO6 | fixed | `TestLoneSiteOwesOnlyTheFilesThatItLacks` | [owed-files-of-lone-site](bugs/owed-files-of-lone-site.md) |
| GV6 | fixed | `TestRebuiltSiteAwaitsItsArchiveAlthoughNothingWasEvicted` | [rebuilt-site-forgets-archive](bugs/rebuilt-site-forgets-archive.md) |
| GV7 | fixed | `TestPurgeDuringARebuildReportsNoLostFile` | [purge-in-rebuild-reports-loss](bugs/purge-in-rebuild-reports-loss.md) |
| GV11 | fixed | `TestSlowAttachKeepsAConcurrentMove` | [overlapping-attach-reverts-move](bugs/overlapping-attach-reverts-move.md) |
| GE14 | fixed | `TestRebuiltSiteLearnsTheTimeOfTheLastBackup` | [rebuilt-site-forgets-backup](bugs/rebuilt-site-forgets-backup.md) |
| GE20 | fixed | `TestAcceptedObjectLockPostponesAnErasureWithoutAFailure` | [object-lock-reports-failure](bugs/object-lock-reports-failure.md) |
| GO9 | fixed | `TestDeadNodeIsNotDecommissionedBesideRelease02` | [dead-node-removed-beside-release-0.2](bugs/dead-node-removed-beside-release-0.2.md) |
| GP1 | fixed | `TestPageShowsTheDetailOfARefusal` | [page-drops-refusal](bugs/page-drops-refusal.md) |
| GP2 | fixed | `TestUncoveredGroupsOfAnIntactSiteNameTheDownNodesOfItsPeer` | [uncovered-advice-for-intact-site](bugs/uncovered-advice-for-intact-site.md) |
| GP3 | fixed | `TestAdviceSendsTheOperatorToTheOtherSiteBeforeADeclaration` | [advice-declares-in-link-cut](bugs/advice-declares-in-link-cut.md) |
| GP4 | fixed | `TestNewSignInClearsTheRefusalOfAToken`, `TestRowOfADegradedNodeFitsANarrowScreen` | [page-keeps-error-and-overflows](bugs/page-keeps-error-and-overflows.md) |
| GS21 | fixed | `TestRefusedUploadsDelayNoOtherTenant` | [refused-uploads-delay-other-tenants](bugs/refused-uploads-delay-other-tenants.md) |
| GV1 | fixed | `TestUnreadableBundleIsWrittenAgain`, `TestUnreadableBundleNeitherBlocksADeclarationNorRemovesAStep` | [unreadable-bundle-never-repaired](bugs/unreadable-bundle-never-repaired.md) |
| GV3 | fixed | `TestRecordOfAnEvictedEnvelopeTakesOneRequestToTheStore` | [evicted-record-reads-each-root](bugs/evicted-record-reads-each-root.md) |
| GV13 | fixed | `TestHungArchiveBlocksNeitherItsReplacementNorItsReturn` | [hung-mount-blocks-replacement](bugs/hung-mount-blocks-replacement.md) |
| GV14 | fixed | `TestHungArchiveBlocksNeitherItsReplacementNorItsReturn` | [hung-mount-blocks-downloads](bugs/hung-mount-blocks-downloads.md) |
| GX1 | fixed | `TestOnlyStalledResponseTimesOut` | [stalled-response-hangs-backup](bugs/stalled-response-hangs-backup.md) |
| GX5 | fixed | `TestListedPolicyThatIsNotFoundIsRepaired` | [listed-missing-policy-loops](bugs/listed-missing-policy-loops.md) |
| GX2 | fixed | `TestTransientFailuresAreRetriedUntilTimeout` | [throttled-upload-ends-run](bugs/throttled-upload-ends-run.md) |
| GX3 | fixed | `TestInterruptedDownloadsAreContinued` | [closed-download-ends-restore](bugs/closed-download-ends-restore.md) |
| GB16 | fixed | `TestUnreadableObjectCostsOnlyWhatItHoldsAndIsNotGivenUp` | [unreadable-object-blocks-restore](bugs/unreadable-object-blocks-restore.md) |
| GX6 | fixed | `TestForeignFilesStopOnlyVerify` | [foreign-file-blocks-restore](bugs/foreign-file-blocks-restore.md) |
| GV9 | fixed | `TestCatchUpKeepsHotCopiesWithoutEviction` | [catch-up-omits-hot-copies](bugs/catch-up-omits-hot-copies.md) |
| GE15 | fixed | `TestAttachRefusesAReadOnlyCopy` | [unit-blocks-directory-archive](bugs/unit-blocks-directory-archive.md) |
| GX7 | fixed | `TestDirectoryStoreIgnoresDirectoriesOfFileSystem` | [lost-and-found-blocks-directory](bugs/lost-and-found-blocks-directory.md) |
| GX11 | fixed | `TestFailedInitCanBeRepeated` | [failed-init-loses-key](bugs/failed-init-loses-key.md) |
| GB8 | fixed | `TestRunBesideKilledPruneStoresSelfContainedBundles` | [killed-prune-stops-runs](bugs/killed-prune-stops-runs.md) |
| GX10 | fixed | `TestClosedTerminalOrPipeLeavesNoBackupLock` | [closed-terminal-leaves-backup-lock](bugs/closed-terminal-leaves-backup-lock.md) |
| GB11 | fixed | `TestPolicyOfPurgedEnvelopeIsNeverDamage`, `TestRepairReportsDamagedBundleOfPurgedEnvelope` | [damaged-purged-policy-blocks-prune](bugs/damaged-purged-policy-blocks-prune.md) |
| GB14 | fixed | `TestInterruptedRestoreNamesEveryOpenEnvelope` | [interrupted-restore-omits-open-names](bugs/interrupted-restore-omits-open-names.md) |
| GB20 | fixed | `TestFollowerKeepsRepairingUntilRunIsComplete` | [follower-drops-repair](bugs/follower-drops-repair.md) |
| GB17 | fixed | `TestRestoreWaitsWhileOneSiteIsFull` | [restore-fails-on-one-full-site](bugs/restore-fails-on-one-full-site.md) |
| GB23 | fixed | `TestRestoreYieldsToPruneWhileItImportsHolds` | [restore-keeps-lock-from-prune](bugs/restore-keeps-lock-from-prune.md) |
| GC13 | fixed | `TestSingleSiteUploadForAnEnvelopeReachesBothSites` | [signed-upload-in-link-cut](bugs/signed-upload-in-link-cut.md) |
| GC5 | fixed | `TestSingleSiteUploadTravelsWithItsImport` | [import-large-line-after-takeover](bugs/import-large-line-after-takeover.md) |
| GK5 | fixed | `TestSiteThatRestartsAloneServesSessionReadsOfItsNewEnvelopes` | [session-read-of-new-envelope-refused](bugs/session-read-of-new-envelope-refused.md) |
| GH3 | fixed | `TestFormerHomeListsItsConfirmedHoldDuringLinkCut` | [holds-unreadable-at-former-home](bugs/holds-unreadable-at-former-home.md) |
| GS7 | fixed | `TestFormerHomeListsItsConfirmedHoldDuringLinkCut` | [holds-unreadable-at-former-home](bugs/holds-unreadable-at-former-home.md) |
| GC9 | fixed | `TestHAProxyClosesTheRequestOfAPausedNodeAndMarksItsRepeat` | [paused-node-behind-haproxy](bugs/paused-node-behind-haproxy.md) |
| GC14 | fixed | `TestLinkAnswersAPreflight` | [link-refuses-preflight](bugs/link-refuses-preflight.md) |
| GE16 | fixed | `TestCommandsUnderUnusualSettings` | [bulk-send-needs-read-scope](bugs/bulk-send-needs-read-scope.md) |
| GD2 | fixed | `TestReservationAvoidsPortsThatTheKernelOffersToOtherPrograms` | [dev-port-taken-by-another-process](bugs/dev-port-taken-by-another-process.md) |
| FV1 | fixed | `TestRecoveryAfterAPowerLossNeedsTheStatementThatTheDisksAreTheNewest`, `TestRebootedWitnessNeedsTheStatementThatItsDiskIsTheNewest`, `TestDamagedReplicasAreKeptWhileLossIsUnacknowledged` | [commands-gave-up-data-unasked](bugs/commands-gave-up-data-unasked.md) |
| FV2 | fixed | `TestLateLossRequestsChangeNothing` | [late-acknowledgement-cleared-loss](bugs/late-acknowledgement-cleared-loss.md) |
| FV3 | fixed | `TestDiskLossExcusesOnlyStepsWithoutCopy`, `TestStepsOfAKilledNodeAreListedByTheirHashes` | [checker-excused-stored-steps](bugs/checker-excused-stored-steps.md) |
| GF10 | fixed | `TestWriteThatACutHasDelayedDoesNotReviveAFile`, `TestNodeRefusesWritesAndRenewalsJustAfterALongStall` | [late-write-revives-deleted-file](bugs/late-write-revives-deleted-file.md) |
| GF11 | fixed | `TestRestoredFileDirectoriesDoNotReviveAPurgedFile` | [restored-files-directory-revives-purged-file](bugs/restored-files-directory-revives-purged-file.md) |
| HA1 | fixed | `TestListAdvancesIfAnOversizedSurveyOmitsAShard` | [list-cursor-never-advances](bugs/list-cursor-never-advances.md) |
| HA3 | fixed | `TestRecoveryOfAKilledSiteDropsAConflictingStepWithoutAReceipt`, `TestOnlyProvenDisksExcludeAForgottenConfirmation` | [recover-forks-unacknowledged-step](bugs/recover-forks-unacknowledged-step.md) |
| HB1 | fixed | `TestRestoreReportsDamageThatFollowsItsCheck` | [skip-damaged-omits-hold](bugs/skip-damaged-omits-hold.md) |
| HB2 | fixed | `TestRestoreReportsDamageThatFollowsItsCheck`, `TestExportReportsBundleThatIsDeletedAfterItsCheck` | [skip-damaged-omits-envelope](bugs/skip-damaged-omits-envelope.md) |
| HB3 | fixed | `TestLockIsDeletedAfterRemount` | [unmount-leaves-lock](bugs/unmount-leaves-lock.md) |
| HB4 | fixed | `TestFirstCompleteRunAfterUnlockMakesVerifyStrict` | [dead-lock-weakens-verify](bugs/dead-lock-weakens-verify.md) |
| HB5 | fixed | `TestEnvelopesAreReadWithoutSourceDescriptorAndCheckpoint`, `TestRepositoryOfRestoredClusterWithoutSourceRefusesOriginalCluster` | [missing-source-and-checkpoint](bugs/missing-source-and-checkpoint.md) |
| HC1 | fixed | `TestLateDuplicateOfPlacementKeepsHoldReleased`, `TestLateAttemptOfPlacementChangesNothing`, `TestChangeOfHoldWhoseClientLeftDuringAPauseIsRefused` | [abandoned-placement-revives-hold](bugs/abandoned-placement-revives-hold.md) |
| HC2 | fixed | `TestHAProxyServesThroughUnreadyNodes` | [haproxy-refuses-serving-site](bugs/haproxy-refuses-serving-site.md) |
| HC3 | fixed | `TestRequestTimeoutOfAProxyIsRetried`, `TestRefusalOfAProxyDoesNotStopTheRun` | [import-stops-on-408](bugs/import-stops-on-408.md) |
| HC4 | fixed | `TestBodyBehindAProxyMayPauseLonger` | [slow-upload-behind-proxy](bugs/slow-upload-behind-proxy.md) |
| HC5 | fixed | `TestCommandsUnderUnusualSettings` | [empty-variable-selects-other-tenant](bugs/empty-variable-selects-other-tenant.md) |
| HC6 | fixed | `TestBulkSendResumesWithoutTheScopeRead` | [resumed-bulk-send-needs-read-scope](bugs/resumed-bulk-send-needs-read-scope.md) |
| HC7 | fixed | `TestIncompleteHTTP2HeadersEndTheConnection` | [http2-header-timeout](bugs/http2-header-timeout.md) |
| HC8 | fixed | `TestSlowBodyEndsWithItsLastByte` | [slow-http2-body-counts-as-latency](bugs/slow-http2-body-counts-as-latency.md) |
| HC9 | fixed | `TestRowsListedAfterTheClientLeftStayOpen` | [abandoned-bulk-void](bugs/abandoned-bulk-void.md) |
| HC10 | fixed | `TestPaddedKeyIsRefusedOverHTTP2` | [padded-key-over-http2](bugs/padded-key-over-http2.md) |
| HE1 | fixed | `TestShutdownAnswersProbesUntilRunningRequestsEnd` | [haproxy-cuts-requests-of-a-stopping-node](bugs/haproxy-cuts-requests-of-a-stopping-node.md) |
| HE2 | fixed | `TestUploadAfterAVersionConflictNamesItsEnvelope` | [sign-by-address-starves-in-an-outage](bugs/sign-by-address-starves-in-an-outage.md) |
| HE3 | fixed | `TestNewArchiveMakesNoErasedPurgeLate` | [attach-makes-erased-purges-late](bugs/attach-makes-erased-purges-late.md) |
| HE4 | fixed | `TestRefusedInlineFilesDoNotDelayTheErasure` | [refused-inline-files-delay-erasure](bugs/refused-inline-files-delay-erasure.md) |
| HE5 | fixed | `TestAbsolutePathMayLeaveAndReenterTheDirectory` | [import-refuses-reentering-path](bugs/import-refuses-reentering-path.md) |
| HF1 | fixed | `TestRecordOfAnEvictedEnvelopeAvoidsASlowStore` | [slow-archive-blocks-records](bugs/slow-archive-blocks-records.md) |
| HF2 | fixed | `TestUploadAtASiteWithAnArchiveWaitsForNoSlowOrDeadNode` | [archive-search-delays-uploads](bugs/archive-search-delays-uploads.md) |
| HF3 | fixed | `TestBundlesThatADeclarationCannotReadAreServedAfterTheFault`, `TestCallerOfRelease03GetsAnErrorForUnreadableFiles` | [declaration-forgets-unreadable-bundles](bugs/declaration-forgets-unreadable-bundles.md) |
| HF4 | fixed | `TestCopyAtTheSameLocationIsReadBackBeforeTheSiteIsInSync`, `TestOutdatedConfigurationDoesNotRevertAMove` | [move-under-same-name-unchecked](bugs/move-under-same-name-unchecked.md) |
| HF5 | fixed | `TestSiteRebuiltDuringTheUpgradeAttachesOnlyAnUnmovedConfiguredArchive`, `TestConfiguredArchiveWithoutAGenerationNeedsItsMarker` | [rebuild-in-upgrade-omits-archive](bugs/rebuild-in-upgrade-omits-archive.md) |
| HF6 | fixed | `TestDeclarationRestoresHotCopiesWithoutEviction` | [declaration-omits-hot-copies](bugs/declaration-omits-hot-copies.md) |
| HL1 | fixed | `TestConditionalPlacementOutlastsReleaseThatHasNotReadIt` | [release-ends-unrenewed-placement](bugs/release-ends-unrenewed-placement.md) |
| HL2 | fixed | `TestNewFileOfSecondNameConflictsOnlyUnderThatName` | [reattached-file-changes-current-versions](bugs/reattached-file-changes-current-versions.md) |
| HL3 | fixed | `TestReattachedOriginalStaysReplaced` | [reattached-file-changes-current-versions](bugs/reattached-file-changes-current-versions.md) |
| HL4 | fixed | `TestRetentionAfterDisputedCompletionStartsWithTheUndisputedTime`, `TestCreateWaitsOnlyIfADisputedTimeIsPastItsExpiry` | [disputed-step-time-ends-deadlines](bugs/disputed-step-time-ends-deadlines.md) |
| HL5 | fixed | `TestUpdateSendsNoReleaseThatAllShardsHave`, `TestRepliesOmitOnlyAPolicyWithAKnownDigest` | [released-holds-stall-tenant-commands](bugs/released-holds-stall-tenant-commands.md) |
| HM1 | fixed | `TestResumedWitnessAsksBothSitesAgainAfterItsReplacementHasRun` | [resumed-witness-grants-takeover](bugs/resumed-witness-grants-takeover.md) |
| HM2 | fixed | `TestOldReplicaOfTheSurvivorDoesNotUndoADeclaration` | [merge-undoes-declaration](bugs/merge-undoes-declaration.md) |
| HM3 | fixed | `TestReturnedDiskRestoresEachStepOnlyOnceItsFileIsBack` | [merge-adds-steps-without-files](bugs/merge-adds-steps-without-files.md) |
| HM4 | fixed | `TestOpenEnvelopeWithAnAcceptedLossCanBeVoidedAndPurged` | [lost-file-blocks-void](bugs/lost-file-blocks-void.md) |
| HM5 | fixed | `TestFullNodeThatIsNotDegradedLeadsNoShard`, `TestSiteWithThreeFullNodesOfFiveServesEveryShard`, `TestFullSiteThatCannotFenceItselfIsLedByItsNodeWithMostSpace`, `TestShardWithoutALeaderThatHasSpaceLacksSpace` | [full-leader-blocks-both-sites](bugs/full-leader-blocks-both-sites.md) |
| HM6 | fixed | `TestNodeWithALostRouteGetsNoReplica`, `TestDecommissionMustLeaveHalfOfTheNodesWithRoutes` | [replicas-move-to-nodes-without-route](bugs/replicas-move-to-nodes-without-route.md) |
| HN1 | fixed | `TestEvictionUsesANodeWithALostRouteRatherThanStallOrShareARack` | [lost-route-breaks-the-rack-spread](bugs/lost-route-breaks-the-rack-spread.md) |
| HN2 | fixed | `TestEvictionUsesANodeWithALostRouteRatherThanStallOrShareARack` | [decommission-waits-for-a-lost-route](bugs/decommission-waits-for-a-lost-route.md) |
| HN3 | fixed | `TestFailedNodeIsReplacedOnItsHostWithALostRoute` | [lost-route-blocks-a-replacement](bugs/lost-route-blocks-a-replacement.md) |
| HP2 | fixed | `TestPermanentRefusalReachesAClientWithASlowBody` | [slow-repeat-misses-permanent-refusal](bugs/slow-repeat-misses-permanent-refusal.md) |
| HQ1 | fixed | `TestQuotaHoldsWhileAShardHasNoLeader` | [quota-lapses-without-a-leader](bugs/quota-lapses-without-a-leader.md) |
| HQ2 | fixed | `TestTenantWithAQuotaTakesAHoldWithoutHalfOfASite` | [hold-needs-the-quota-notice](bugs/hold-needs-the-quota-notice.md) |
| HQ3 | fixed | `TestUnknownEnvelopeOfAnAbsentSiteDoesNotLiftTheAllowance` | [unknown-envelope-lifts-the-allowance](bugs/unknown-envelope-lifts-the-allowance.md) |
| HR1 | fixed | `TestDecommissionRemovesNoRunningVoterBesideStoppedOnes`, `TestWorkingVoterIsNotRemovedIfTheOthersLackAMajority` | [shrink-removes-a-running-voter](bugs/shrink-removes-a-running-voter.md) |
| HR2 | fixed | `TestRunningNodesOfRelease03AreNoMissingDisks`, `TestAddedNodeIsNoLostDisk` | [old-nodes-counted-as-lost-disks](bugs/old-nodes-counted-as-lost-disks.md) |
| HR3 | fixed | `TestAddedNodeIsNoLostDisk` | [old-nodes-counted-as-lost-disks](bugs/old-nodes-counted-as-lost-disks.md) |
| NI4 | fixed | `TestUploadsToASlowSiteGetNo429ForTheLink` | [file-query-spins-at-its-deadline](bugs/file-query-spins-at-its-deadline.md) |
| NI5 | fixed | `TestPopularFileIsRarelyTransferredInsideTheSite` | [popular-file-test-collides](bugs/popular-file-test-collides.md) |
| NI6 | fixed | `TestUniformlySlowSiteSendsFewFurtherMessages` | [slow-site-probes-in-a-pause](bugs/slow-site-probes-in-a-pause.md) |
| NI7 | fixed | `TestErasureRemovesDeletedKeysFromTheManifests` | [manifest-keeps-address-hashes](bugs/manifest-keeps-address-hashes.md) |
| NI8 | fixed | `TestHAProxyServesThroughUnreadyNodes` | [client-keeps-an-old-silence](bugs/client-keeps-an-old-silence.md) |
| MV1 | fixed | `TestSharedAddressIsInsertedOnceAndDeletedOncePerPendingParty`, `TestRecordedCommandsGiveTheDigestsOfRelease02` | [upgrade](upgrade.md#equal-writes-of-02-and-03-at-cluster-version-4) |
| MV2 | fixed | `TestSeedingStartAtVersion4HasTheEffectsHashOfRelease02`, `TestRecordedCommandsGiveTheDigestsOfRelease02` | [upgrade](upgrade.md#equal-writes-of-02-and-03-at-cluster-version-4) |
| RC1 | fixed | `TestBackupHasChangesBetweenScansOfBothSites` | [A backup lacked signatures](independent-check-of-release-0.3.md#findings) |
| RC2 | fixed | `TestVoidedImportLeavesNoBundle` | [An archive kept a purged import](independent-check-of-release-0.3.md#findings) |
| Z1 | fixed | `TestUpgradeSeparatesReplicasThatShareAHost`, `TestNewAndRebalancedGroupsUseDistinctHosts`, `TestOnlyDecommissionGivesAHostAMajority`, `TestOnlyTheHostOfANewNodeIsChecked` | [replicas-share-a-host](bugs/replicas-share-a-host.md) |
| Z2 | fixed | `TestNoCommandReportsAWriteThatReachedNoNode`, `TestRedirectThatKeepsTheMethodIsFollowed`, `TestOnlyAnAnswerOfTheAPIConfirmsAWrite` | [unconfirmed-commands](bugs/unconfirmed-commands.md) |
| Z4 | fixed | `TestEmptyDocumentIsRefusedUnlessItWasAcceptedBefore` | [empty-document](bugs/empty-document.md) |
| Z3 | fixed | `TestInvariantsHold`, `TestDefaultWalksFindARestoredWithdrawnCreate` | [old-disk-is-merged-before-withdrawal](bugs/old-disk-is-merged-before-withdrawal.md) |
| RV1 | fixed | `TestMutationViolatesAnInvariant`, `TestOldCopyForgetsItsTakeoverWhenThePeerIsReplaced` | [forgotten-reseed-voids-step](bugs/forgotten-reseed-voids-step.md) |
| Z5 | fixed | `TestReplayFromAnUnalignedOffsetReadsTheDisk` | [unaligned-cache-eviction](bugs/unaligned-cache-eviction.md) |
| Z6 | fixed | `TestRevocationChecksTheToken` | [unconfirmed-commands](bugs/unconfirmed-commands.md) |
| Z7 | fixed | `TestRebuildOwesEachFileOnceAndComparesNoFiles`, `TestSeedingResumesAfterTheRebuiltSiteRestarts`, `TestCanceledSearchAsksNoFurtherNode` | [site-rebuild](site-rebuild.md) |
| LC1 | fixed | `TestMoveKeepsTheProofOfAnUploadWhoseOnlyHolderMissesLookups` | [move-loses-the-proof-of-an-upload](bugs/move-loses-the-proof-of-an-upload.md) |
| Z8 | fixed | `TestSigningContinuesWithoutTwoOfSevenMachines`, `TestUpgradedLargeSiteSignsWithoutOneRack`, `TestVoterResumesWithoutTheFifthOnlyByItsDiskOrAColdStart` | [five-replicas](five-replicas.md) |
| Z9 | fixed | `TestFloodGets429OnlyWhileAnotherTenantsStepsAreSlow`, `TestFloodIsThrottledOnlyWhileAnotherTenantIsSlow` | [tenant-floods](tenant-floods.md) |
| Z10 | fixed | `TestSiteThatFencedItselfDuringASlowBootResumes` | [power-cuts](power-cuts.md) |
| Z15 | fixed | `TestNodesThatStopTogetherMoveEachLeadershipAtMostOnce` | [joint-stop](bugs/joint-stop.md) |
| Z11 | fixed | `TestPowerCutInIsolationBlocksOnlyPrivateEnvelopes`, `TestRestoredMachinesRepeatNoStepAtEitherSite` | [power-cuts](power-cuts.md) |
| Z18 | fixed | `TestDiskWithoutFreeInodesCountsAsFull` | [no-free-inodes](bugs/no-free-inodes.md) |
| Z16, Z17 | fixed | `TestRenewalOfSuppliedAPICertificate`, `TestRenewedCertificatesOutliveTheFirstAuthority` | [scopes-and-expiry](scopes-and-expiry.md) |
| RL1 | fixed | `TestNodeThatReplacesTheFailedMapLeaderRemovesItWithinTheGracePeriod` | [reference-audit](reference-audit.md#the-replacement-of-the-site-maps-leader) |
| Z20 | fixed | `TestLongFeedCursorPassesAProxyThatLimitsTheRequestLine`, `TestFeedTakesItsParametersFromAForm` | [feed-cursors](feed-cursors.md#cursors-longer-than-a-request-line-z20) |
| Z21 | fixed | `TestCommandsUseHTTPProxy`, `TestReleaseArchiveRunsTheDemo`, `TestRepositoryHasNoDeadLink` | [manual](manual.md#links) |
| Z23 | fixed | `TestCPUTimesUnderAQuotaCoverOnlyTheProcess` | [library-assumptions](bugs/library-assumptions.md); two of its five uses are kept on purpose |
| Z22 | fixed | `TestHTTP2PauseBetweenWritesIsNoWriteTimeout` | The write deadline of an HTTP/2 stream also ran between writes; each write now clears it |
| VT1 | fixed | `TestNoSiteCommitsStepWhileItsFileIsHeldBack` | [failed-segment-counts-as-progress](bugs/failed-segment-counts-as-progress.md) |
| VT2 | fixed | `TestSiteRecoversIfLastMachineBootsDuringColdStart`, `TestSummaryOfALargeGroup` | [stale-answer-repeats-cold-start](bugs/stale-answer-repeats-cold-start.md) |
| K45b | fixed | `TestRestoredDisksDoNotReviveAPurgedFile`, `TestRecentUploadOnARestoredDiskIsNotRuledOut` | [restore-watermark](restore-watermark.md) |
| K45 | fixed | `TestPurgedFileStaysUnknownAfterTheDeletingNodesLoseTheirFiles`, `TestRevivedFileCountsAsDeletedIfADeletingNodeHasLostItsDisk`, `TestNodeThatMissedADeleteDoesNotServeTheFile` | [missed-delete](bugs/missed-delete.md), [copy-origins](copy-origins.md) |
| RD2 | fixed | `TestDoubtOfRestoredMachinesOutlastsLaterFaults` | [review-of-doubt](review-of-doubt.md) |
| RD3 | fixed | `TestDoubtCoversThePeerGrantForADetachOfAnUnconfirmedRun` | [review-of-doubt](review-of-doubt.md) |
| RD4 | fixed | `TestFileOfAForgottenStepIsUnavailableUntilRecovery` | [review-of-doubt](review-of-doubt.md) |
| RD5 | fixed | `TestStrictRepeatOfAForgottenCreateWaitsForRecovery` | [review-of-doubt](review-of-doubt.md) |
| RD6 | fixed | `TestRestoredSiteWithAGrantAndNoHomesDoubtsUnknownEnvelopes` | [review-of-doubt](review-of-doubt.md) |
| RD7 | fixed | `TestRestoredSiteWithoutAWitnessGrantDoubtsUnknownEnvelopes` | [forgotten-creates](forgotten-creates.md) |
| RD9 | fixed | `TestInvariantsHold` | [power-cuts](power-cuts.md#a-power-cut-during-a-return-z13) |
| RD8 | fixed | `TestGroupThatIsRestoredTwiceDoesNotRetireUnaided` | [forgotten-creates](forgotten-creates.md) |
| DM2 | fixed | `TestBallotOnAnOldMapRevivesNoCanceledDecommission`, `TestRestoreRevivesNoCanceledDecommission`, `TestMapThatMayBeAnOldCopyGivesUpNoFiles`, `TestColdStartOnAnOldMapRevivesNoCanceledDecommission` | [restore-revives-decommission](bugs/restore-revives-decommission.md), [reference-audit](reference-audit.md) |
| DF1 | fixed | `TestRebuildOwesEachFileOnceAndComparesNoFiles`, `TestComparisonFetchesButOwesNoFileDuringAStalledCatchUp` | [owed-file-counts-twice](bugs/owed-file-counts-twice.md), [site-rebuild](site-rebuild.md) |
| TE2 | fixed | `TestRevivedFileCountsAsDeletedAfterAMoveToTwoNewReplicas`, `TestRevivedFileCountsAsDeletedUntilItIsUploadedAgain` | [move-drops-tombstones](bugs/move-drops-tombstones.md), [copy-origins](copy-origins.md) |
| EA1 | fixed | `TestAuditKeepsTheStoppedNodeWithTheLastCopies`, `TestAuditReportsLostFilesThatNoRequestHasNeeded` | [store-loss-without-a-sign](bugs/store-loss-without-a-sign.md), [reference-audit](reference-audit.md) |
| IC1 | fixed | `TestSecondOperatorDirectoryRetiresExactlyTheEarlierKeys` | [retired-key-returns](bugs/retired-key-returns.md) |
| IC2 | fixed | `TestSecondOperatorDirectoryRetiresExactlyTheEarlierKeys` | [retired-key-returns](bugs/retired-key-returns.md) |
| IC3 | fixed | `TestSiteWithUnwritableFileGroupsIsFencedUntilItsRepair` | [replicas-share-a-host](bugs/replicas-share-a-host.md) |
| IC4 | fixed | `TestRequestThatWaitedForTheThrottleIsRefusedBeforeItsTimeout`, `TestInjectedFloodIsRefusedAndPassesTheChecks` | [tenant-floods](tenant-floods.md#corrections) |
| IC5 | fixed | `TestEmptyListsWithAHighLimitAreNoFlood` | [tenant-floods](tenant-floods.md#corrections) |
| EE7 | fixed | `TestRetirementCoversKeysThatAnEarlierReleaseReplaced`, `TestRetirementCoversEarlierKeysInAnyOrder` | [retired-key-returns](bugs/retired-key-returns.md) |
| OU3 | fixed | `TestMigrationKeepsAllDataOfTheFirstRelease` | [upgrade-after-going-back](bugs/upgrade-after-going-back.md) |
| TM2 | fixed | `TestLossReportRestoresNoConflictingStepOfAnIntactGroup`, `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss`, `TestLossReportRestoresNoUncommittedPurgeOfAnIntactGroup` | [declaration-restores-own-tail](bugs/declaration-restores-own-tail.md) |
| TS3 | fixed | `TestMigrationOfAnUnfinishedUpgradeKeepsAllData` | [safe-to-stop-blocks-the-upgrade](bugs/safe-to-stop-blocks-the-upgrade.md) |
| TX1 | fixed | `TestDecommissionFinishesAfterANewNodeWasKilledAtItsRegistration` | [new-node-killed-at-registration](bugs/new-node-killed-at-registration.md), [reference-audit](reference-audit.md) |
| TC2 | fixed | `TestUnansweredCreateIsRepeatedWhileTakeoverIsBehindBacklog`, `TestAbandonedCreateIsRepeatedAtEitherSiteDuringCatchUp`, `TestDestroyedSiteRevivesNoAbandonedCreateThatItHasReplaced` | [repeat-waits-for-catch-up](bugs/repeat-waits-for-catch-up.md) |
| HT5 | fixed | `TestBulkKeyAcceptsNoSecondBodyAfterATakeover`, `TestBulkSendCannotOmitAFirstRowThatBothSitesLack`, `TestIsolatedSiteCannotOmitAMissingFirstRow`, `TestBulkSendWithoutItsFirstRowWaitsAfterATakeover` | [bulk-key-without-first-row](bugs/bulk-key-without-first-row.md) |
| TF3 | fixed | `TestRebuiltSiteDoesNotWaitForRemovedNodesThatHeldNoFiles` | [sites-vouch-for-each-other](bugs/sites-vouch-for-each-other.md) |
| TF1 | fixed | `TestConfirmedLossAtOneSiteDoesNotGiveUpTheStoppedNodesOfTheOther` | [sites-vouch-for-each-other](bugs/sites-vouch-for-each-other.md), [reference-audit](reference-audit.md) |
| T3 | fixed | `TestEachCheckFindsItsPlantedBugs`, `TestShortStallExcusesNoLateSingleSiteAnswer`, `TestStallExcusesSingleSiteAnswersThatBeginSoonAfterIt`, `TestOutageExcusesNoSingleSiteAnswerAfterItsProvenEnd` | [two-site-repeat-after-wipe](bugs/two-site-repeat-after-wipe.md), [wide-excuses](bugs/wide-excuses.md) |
| T4 | fixed | `TestNodeWithHungDiskStops`, `TestOneFullNodeStopsNeitherItselfNorAShard`, `TestPartitionInsideSiteStopsOnlyTheMinority`, `TestOnlyCutsAffectTrafficInsideSite`, `TestPowerOffMakesLoneSiteWaitForTheOperator`, `TestDestroySiteLosesOnlySingleSiteWrites`, `TestWorkloadReusesBulkKeys` | [faults-without-tests](bugs/faults-without-tests.md) |
| RT1 | fixed | `TestOverloadedLinkWithPacketLossGivesNoVerdict`, `TestRepliesOnDataConnectionPreventVerdictUnlessFencedSiteWouldSendThem`, `TestSilentConnectionsAreResetOnlyWithoutOtherTraffic` | [lossy-link-gives-verdict](bugs/lossy-link-gives-verdict.md) |
| CI17 | fixed | `TestDecommissionEndsIfCleanupDeletesTheHandedOffFiles`, `TestHandoffEndsIfCleanupDeletesEachNewCopy`, `TestDecommissionEndsIfACleanupRoundOverlapsEachEvidenceQuery` | [decommission-without-roles-waits](bugs/decommission-without-roles-waits.md) |
| K27 | fixed | `TestSiteStatusCountsNodeThatStallsBriefly`, `TestUnresponsiveNodeIsUpButNotKnownToBeCurrent` | [misleading-status](bugs/misleading-status.md) |
| K35 | fixed | `TestWitnessThatStartsDuringCutGrants`, `TestReturnedSiteSignsItsEnvelopeInCutDuringCatchUp` | [witness-start-during-cut](bugs/witness-start-during-cut.md), [cut-during-catch-up](bugs/cut-during-catch-up.md) |
| K36 | fixed | `TestTwoFullNodesFailNoWriteAtTheOtherSite`, `TestFullSiteFencesItselfAlthoughThePeerHasOneFullNode`, `TestFullSiteThatCannotFenceItselfRefusesOnlyNewFiles`, `TestFilesInFlightWhileDisksFillBlockNoShard`, `TestRefusalNamesTheFullNodesOfASiteThatCannotFenceItself` | [records-ignore-reserve](bugs/records-ignore-reserve.md) |
| N8 | fixed | `TestAbandonedFenceDoesNotApplyLater`, `TestExpiredCommandChangesNoMap`, `TestAbandonedFenceWithoutDeadlineDoesNotApplyLater`, `TestCommandOfDisconnectedSenderIsNotApplied`, `TestCommandOnResetStreamIsNotApplied`, `TestCommandThatWaitedInSocketIsNotApplied` | [abandoned-command-applies](bugs/abandoned-command-applies.md) |
| N48 | fixed | `TestSimultaneousLargeUploadsDoNotTimeOut`, `TestLargeUploadCompletesOnSlowLink`, `TestRepeatedUploadUsesTheTransferOfAnEarlierAttempt` | [upload-on-slow-link](bugs/upload-on-slow-link.md) |
| N52 | fixed | `TestOpenEnvelopeIsSignedDuringCatchUpWithoutWitness` | [catch-up-without-witness](bugs/catch-up-without-witness.md) |
| FE4 | fixed | `TestProposedCommandDoesNotCommitAfterItsDeadline`, `TestDrainThatGot503DoesNotApplyWhenTheQuorumReturns`, `TestQuorumLossDuringCommandIsReportedAsUnknownOutcome` | [command-commits-after-deadline](bugs/command-commits-after-deadline.md) |
| FE5 | fixed | `TestLateCommitOfAnEarlierResumeDoesNotEndAPendingFence`, `TestResumeThatGot503DoesNotEndALaterFence`, `TestFenceAtNodeWithObsoleteMapOutlastsEarlierResume` | [pending-fence-ends-by-itself](bugs/pending-fence-ends-by-itself.md) |
| FE6 | fixed | `TestDrainReportsAWitnessThatHasJustFailed`, `TestSiteDrainDoesNotTrustItsFirstStatus` | [drain-miscounts-witness-routes](bugs/drain-miscounts-witness-routes.md) |
| K1 | fixed | `TestUnmountedDisksLoseNothing` | [start-on-empty-disks](bugs/start-on-empty-disks.md) |
| K2 | fixed | `TestLastReplicaSurvivesTwoWipedDisks` | [last-replica-deleted](bugs/last-replica-deleted.md) |
| K3 | fixed | `TestDamagedDiskDoesNotOutvoteIntactOne` | [damaged-log-votes](bugs/damaged-log-votes.md) |
| K4 | fixed | `TestOldDiskWaitsForTheLateVoter` | [old-disks-vote](bugs/old-disks-vote.md) |
| K5 | fixed | `TestLogsDeletedUnderAllRunningNodesLoseNothing` | [unlinked-logs](bugs/unlinked-logs.md) |
| K6 | fixed | `TestRestoredWitnessGrantsNothingToOneSite` | [restored-witness](bugs/restored-witness.md) |
| K7 | fixed | `TestExpressCopyDoesNotReplaceFinalSteps` | [halt-after-fork](bugs/halt-after-fork.md) |
| K8 | fixed | `TestSecondSiteIsNotFencedWithoutAVerdict`, `TestOnlyOneSiteCanBeFenced`, `TestRunningSiteCannotBeDeclaredDestroyed` | [both-sites-fenced](bugs/both-sites-fenced.md) |
| K9 | fixed | `TestSiteThatLosesHalfItsDisksFetchesTheirFiles` | [in-sync-without-files](bugs/in-sync-without-files.md), [reference-audit](reference-audit.md) |
| K10 | fixed | `TestTransientReadErrorLosesNothing` | [read-error-deletes-copies](bugs/read-error-deletes-copies.md) |
| K11 | fixed | `TestPinCountsOnlyIntactCopies`, `TestScrubBypassesThePageCache` | [pin-trusts-index](bugs/pin-trusts-index.md) |
| K12 | fixed | `TestDecommissionWaitsForTheNodeWithTheOnlyCopies`, `TestMoveSkipsAFailedNodeOnlyIfNoOtherMemberHasLostCopies` | [move-skips-last-copy](bugs/move-skips-last-copy.md) |
| K13 | fixed | `TestReinstalledNodesOfAGrownSiteStartNoSecondSite`, `TestReinstalledNodesOfASiteThatGrewInIsolationStartNoSecondSite` | [second-site](bugs/second-site.md) |
| K14 | fixed | `TestStallOfSiteThatWitnessHearsGivesNoVerdict` | [short-stall-gives-single-site](bugs/short-stall-gives-single-site.md) |
| K16 | fixed | `TestDetachedSiteAsksForAKeyDespiteItsLease`, `TestSeedsSatisfyAllChecks` | [simultaneous-creates](bugs/simultaneous-creates.md) |
| K17 | fixed | `TestSiteThatDiesAndRestartsInACutMakesNoDuplicates`, `TestBulkSendStopsWhenItsSiteLosesTheOther`, `TestRepeatedBulkSendRequestsOnlyRowsWithoutAResult`, `TestCreateReportsAnUnknownAttemptToTheOtherSite` | [bulk-failover-duplicates](bugs/bulk-failover-duplicates.md) |
| K18 | fixed | `TestWrongWallClockChangesNoStepTimeAndNoExpiry`, `TestLeasesDoNotSurviveSuspension` | [wrong-clock](bugs/wrong-clock.md) |
| K19 | fixed | `TestProgramWithAnotherRuleServesNoOtherSeal` | [replicas-diverge](bugs/replicas-diverge.md) |
| K20 | fixed | `TestFeedDeliversAPurgeOnlyOnceBothSitesHaveIt`, `TestFeedCursorFromBeforeARestoreIsRefused` | [feed-announces-lost-purge](bugs/feed-announces-lost-purge.md) |
| K21 | fixed | `TestInputIsStoredAsGivenOrRefused` | [input-silently-altered](bugs/input-silently-altered.md) |
| K23 | fixed | `TestRepeatIsTwoSiteOnlyWhileThePeerHasTheStep` | [two-site-repeat-after-wipe](bugs/two-site-repeat-after-wipe.md) |
| K24 | fixed | `TestFileOfARejectedRequestCountsAsOwed` | [rejected-file-not-owed](bugs/rejected-file-not-owed.md) |
| K26 | fixed | `TestWritesThatFencedSiteDroppedEndWithTheFence` | [false-congestion](bugs/false-congestion.md) |
| K28 | fixed | `TestLostFileBlocksNoLog`, `TestFileThatCannotCrossDelaysOnlyItsEnvelope` | [owed-file-blocks-shard](bugs/owed-file-blocks-shard.md) |
| K29 | fixed | `TestCreatesInFlightAtCutNeedNoWitness`, `TestIsolatedSiteThatClientsReachMakesNoDuplicates` | [creates-in-flight-at-a-cut](bugs/creates-in-flight-at-a-cut.md) |
| K30 | fixed | `TestBothSitesSignDuringRecordCatchUp` | [resync-before-backlog](bugs/resync-before-backlog.md) |
| K31 | fixed | `TestDegradedNodeHandsOverAndReturns` | [node-without-route](bugs/node-without-route.md) |
| K32 | fixed | `TestStalledDownloadsLeaveRoomForOthers` | [slow-clients-exhaust-node](bugs/slow-clients-exhaust-node.md) |
| K33 | fixed | `TestBulkSendLimitsTheExpandedSharedMembers` | [bulk-send-amplification](bugs/bulk-send-amplification.md) |
| K39 | fixed | `TestDestroyedSiteIsRebuiltWithoutOneMachine` | [bootstrap-needs-every-machine](bugs/bootstrap-needs-every-machine.md) |
| K40 | fixed | `TestNodeWithoutTheSealKeyKeepsRunning` | [missing-seal-key-panics](bugs/missing-seal-key-panics.md) |
| K42 | fixed | `TestReadOnlyTokenChangesNothing` | [monitoring-token-can-fence](bugs/monitoring-token-can-fence.md) |
| K44 | fixed | `TestRevocationFailsUntilBothSitesHaveIt`, `TestProxyCannotReadSealKey` | [revocation-misses-a-site](bugs/revocation-misses-a-site.md) |
| K46 | fixed | `TestRepeatedUploadThatFindsDamageRevokesAuthority`, `TestLostCopyIsNeverReportedAbsent` | [false-404-with-authority](bugs/false-404-with-authority.md) |
| K47 | fixed | `TestStartingNodeWaitsForRevocations` | [start-without-revocations](bugs/start-without-revocations.md) |
| K48 | fixed | `TestNewDirectoryAndItsAncestorsSurviveAPowerLoss` | [directory-not-synced](bugs/directory-not-synced.md) |
| K49 | fixed | `TestCommands` | [bulk-send-silently-sends-nothing](bugs/bulk-send-silently-sends-nothing.md) |
| N1 | fixed | `TestDecommissionWaitsForTheNodeWithTheOnlyCopies`, `TestFailedNodesBlockTheEndOfAMoveUntilEachIsGivenUp`, `TestConfirmedDataLossEndsTheDecommissionOfADeadNode` | [decommission-drops-files](bugs/decommission-drops-files.md), [reference-audit](reference-audit.md) |
| N2 | fixed | `TestFencedSiteKeepsItsFindings` | [fenced-site-hides-findings](bugs/fenced-site-hides-findings.md) |
| N3 | fixed | `TestSubstitutesPassOnTheUploadTime`, `TestMoveTakesTheUploadTimesOfALeavingNode` | [upload-time-on-substitutes](bugs/upload-time-on-substitutes.md) |
| N4 | fixed | `TestFencedLeaderOrdersNoStep`, `TestStepInFlightAtAFenceGetsNoReceipt` | [fenced-site-acknowledges-rows](bugs/fenced-site-acknowledges-rows.md) |
| N5 | fixed | `TestFenceNamesTheNodesThatMayStillAcknowledge` | [fence-misses-node](bugs/fence-misses-node.md) |
| N6 | fixed | `TestSiteDrainWaitsForEveryCondition` | [drain-ignores-witness](bugs/drain-ignores-witness.md) |
| N7 | fixed | `TestStopIsSafeOnlyWithTwoOtherCurrentCopies` | [safe-to-stop-ignores-dead-members](bugs/safe-to-stop-ignores-dead-members.md) |
| N9 | fixed | `TestDeclarationReportsStepsWhoseFilesAreLost` | [declaration-hides-lost-steps](bugs/declaration-hides-lost-steps.md) |
| N10 | fixed | `TestDeclarationReportsOnlyWhatEveryShardHasDone` | [partial-declaration](bugs/partial-declaration.md) |
| N11 | fixed | `TestAmbiguousZIPFilesFail` | [forged-export-verifies](bugs/forged-export-verifies.md) |
| N12 | fixed | `TestKeyChangesReachFencedSite`, `TestSurvivorThatMissedRotationIsAdministered` | [site-misses-key-rotation](bugs/site-misses-key-rotation.md) |
| N13 | fixed | `TestOnlySealKeysWaitForAHungWrite` | [hung-disk-delays-revocation](bugs/hung-disk-delays-revocation.md) |
| N14 | fixed | `TestRepeatAtTheOtherSiteWaitsInACut` | [forwarded-rows-adopted](bugs/forwarded-rows-adopted.md) |
| N15 | fixed | `TestFenceMakesNoDuplicates`, `TestCommands` | [bulk-repeat-sends-again](bugs/bulk-repeat-sends-again.md) |
| N16 | fixed | `TestFeedEndSkipsOnlyFinalSteps` | [now-skips-tentative-step](bugs/now-skips-tentative-step.md) |
| N17 | fixed | `TestPageWithoutAShardHasMore`, `TestFeedDoesNotEndBeforeAcknowledgedSteps`, `TestLongPollFailsWhenAShardLosesItsQuorum` | [feed-ends-early](bugs/feed-ends-early.md) |
| N18 | fixed | `TestRequestWithInvalidTrailerIsRefusedBeforeItIsSubmitted` | [refused-body-applied](bugs/refused-body-applied.md) |
| N19 | fixed | `TestDeposedLeaderServesNoFeedPage` | [feed-from-deposed-leader](bugs/feed-from-deposed-leader.md) |
| N20 | fixed | `TestFeedEndIsRefusedWhileThePeerMayHaveOtherSteps` | [now-at-lagging-site](bugs/now-at-lagging-site.md) |
| N21 | fixed | `TestExpiryDuringRecordCatchUpNeedsNoExpressCopy`, `TestFilesThatTheHomeOwesDelayNoOtherExpiry` | [late-expiry](bugs/late-expiry.md) |
| N22 | fixed | `TestPurgeEndsTheFindingOfALostFile`, `TestLossThatNoRequestFoundIsReferencedFromItsFirstReport`, `TestRepeatedAcceptanceSettlesMoreLossesThanATableLists` | [lost-file-status](bugs/lost-file-status.md) |
| N23 | fixed | `TestRefusalAfterAnUnansweredAttemptHasAnUnknownOutcome` | [refusal-hides-unknown-outcome](bugs/refusal-hides-unknown-outcome.md) |
| N24 | fixed | `TestFileThatAppearsMeanwhileIsKept` | [output-file-overwritten](bugs/output-file-overwritten.md) |
| N25 | fixed | `TestCursorIsSavedOnlyAfterDelivery` | [feed-cursor-before-output](bugs/feed-cursor-before-output.md) |
| N26 | fixed | `TestCommandsInScripts` | [empty-flag-means-all](bugs/empty-flag-means-all.md) |
| N27 | fixed | `TestBulkSendReturnsTheCallbackErrorOfATruncatedResponse`, `TestUploadStreamDoesNotReadAfterItReturns` | [callback-error-and-late-read](bugs/callback-error-and-late-read.md) |
| N28 | fixed | `TestMisreadableFilesAreRefused` | [csv-misread](bugs/csv-misread.md) |
| N29 | fixed | `TestUploadThatDrainsFromSocketBuffersIsNotAbandoned`, `TestUploadWaitsForARelayThatHasBufferedIt` | [client-cuts-moving-upload](bugs/client-cuts-moving-upload.md) |
| N30 | fixed | `TestSilentNodeHasAtMostOneProbeConnection` | [probes-leak-sockets](bugs/probes-leak-sockets.md) |
| N31 | fixed | `TestCallsLeaveAFencedSite`, `TestOnlyALongPollThatWaitedRestartsTheRetryTimeout`, `TestMovingUploadDoesNotUseUpTheRetryTimeout` | [client-stays-at-fenced-site](bugs/client-stays-at-fenced-site.md) |
| N32 | fixed | `TestCommandsInScripts` | [reassign-repeat-by-address](bugs/reassign-repeat-by-address.md) |
| N33 | fixed | `TestRecordWithManyEscapesVerifies` | [escaped-record-exceeds-limit](bugs/escaped-record-exceeds-limit.md) |
| N34 | fixed | `TestCommandsInScripts` | [partial-files-after-signals](bugs/partial-files-after-signals.md) |
| N35 | fixed | `TestCommandsInScripts` | [concurrent-node-additions](bugs/concurrent-node-additions.md) |
| N36 | fixed | `TestSpoolLeavesTheReserveFree` | [spool-ignores-reserve](bugs/spool-ignores-reserve.md) |
| N37 | fixed | `TestNodeSurvivesClosedLog` | [closed-log](bugs/closed-log.md) |
| N38 | fixed | `TestLargeListPagesAreChargedToTheMemoryBudget` | [pages-exhaust-memory](bugs/pages-exhaust-memory.md) |
| N39 | fixed | `TestCompactionWaitsUntilTheLiveFilesOfAPackFit` | [compaction-fills-small-disk](bugs/compaction-fills-small-disk.md) |
| N40 | fixed | `TestPageOfALargeEnvelopePausesOnlyThePagesOfItsTenant` | [feed-of-large-envelope](bugs/feed-of-large-envelope.md) |
| N41 | fixed | `TestHTTP2ClientThatStopsReadingIsDisconnected` | [stalled-http2-client](bugs/stalled-http2-client.md) |
| N42 | fixed | `TestUnreadHTTP2BodiesBlockNoOtherUpload` | [http2-uploads-deadlock](bugs/http2-uploads-deadlock.md) |
| N43 | fixed | `TestRebuildCompletesOnSlowLink` | [rebuild-on-slow-link](bugs/rebuild-on-slow-link.md) |
| N44 | fixed | `TestEnvelopeWithManyOwedFilesIsSignedOnSlowLink` | [pushes-repeat-files](bugs/pushes-repeat-files.md) |
| N45 | fixed | `TestExpressCopyOfLongEnvelopeCompletesOnSlowLink` | [express-copy-repeated](bugs/express-copy-repeated.md) |
| N46 | fixed | `TestFetchKeepsItsChunksWhileQueuedBehindOtherReads` | [fetches-restart](bugs/fetches-restart.md) |
| N47 | fixed | `TestCreateWithManyPartsCompletesOnSlowLink` | [multipart-congests-link](bugs/multipart-congests-link.md) |
| N49 | fixed | `TestSiteSignsWhileSecondTakeoverIsBehindBacklog` | [takeover-behind-backlog](bugs/takeover-behind-backlog.md) |
| N50 | fixed | `TestExpiryWaitsForNoFileThatThePeerOwes`, `TestExpiryOfEnvelopeWithOwedFileBlocksNoSigning` | [expiry-blocks-gate](bugs/expiry-blocks-gate.md) |
| N51 | fixed | `TestFileThatCannotCrossDelaysOnlyItsEnvelope` | [referenced-file-blocks-gate](bugs/referenced-file-blocks-gate.md) |
| N53 | fixed | `TestNodeFetchesAMapThatTheLeaderDoesNotDeliver` | [site-map-misses-node](bugs/site-map-misses-node.md) |
| N54 | fixed | `TestNodeWithHungDiskStops`, `TestNodeWithSlowDiskStopsNoShard` | [hung-disk](bugs/hung-disk.md) |
| N55 | fixed | `TestSlowLookupServesLaterDials` | [slow-name-server](bugs/slow-name-server.md) |
| N56 | fixed | `TestNodeSurvivesBlockedLog` | [blocked-log](bugs/blocked-log.md) |
| N57 | fixed | `TestNodeThatReceivesOnlySmallFramesIsDown` | [port-drops-large-frames](bugs/port-drops-large-frames.md) |
| N58 | fixed | `TestSiteWithoutOutboundConnectionsFailsHeartbeats` | [site-without-outbound-connections](bugs/site-without-outbound-connections.md) |
| N59 | fixed | `TestMovesLoseNoFileAndConvergeWithFullNodes` | [full-node-blocks-moves](bugs/full-node-blocks-moves.md) |
| N60 | fixed | `TestTwoLostMachinesOfOneShardAreDecommissioned`, `TestRecoveryMovesTheSiteMapOffTwoDeadNodes` | [two-lost-machines](bugs/two-lost-machines.md) |
| N61 | fixed | `TestFenceWithoutTheMapsQuorumIsDurableAndEndsWithAResume` | [fence-needs-site-map](bugs/fence-needs-site-map.md) |
| N62 | fixed | `TestRebuildFinishesWithADeadAndARestartedSourceNode`, `TestDeclarationFinishesWithoutOneNodeOfTheSurvivor` | [dead-node-blocks-rebuild](bugs/dead-node-blocks-rebuild.md) |
| N63 | fixed | `TestReinstalledNodesOfAGrownSiteStartNoSecondSite`, `TestMapAdoptsMembersOfANewerRoster` | [rebuild-omits-added-nodes](bugs/rebuild-omits-added-nodes.md) |
| N64 | fixed | `TestSiteWithoutQuorumsFencesItselfOnlyIfThePeerHasCaughtUp` | [site-fences-itself-while-ahead](bugs/site-fences-itself-while-ahead.md) |
| N65 | fixed | `TestStopFinishesSlowUpload` | [stop-cuts-requests](bugs/stop-cuts-requests.md) |
| T1 | fixed | `TestSitesServeCreatesAndListedFilesBeforeACutEnds`, `TestEndlessRefusalIsViolationWithoutEnforcedTiming` | [checks-only-warn](bugs/checks-only-warn.md) |
| T2 | fixed | `TestAuditFindsAFileThatASiteInSyncLacks` | [audit-hides-false-in-sync](bugs/audit-hides-false-in-sync.md) |
| U1 | fixed | `TestDeclarationRightAfterARestartSucceeds` | [declaration-without-verdict](bugs/declaration-without-verdict.md) |
| U2 | fixed | `TestSiteThatLosesOnlyFilesFetchesThem`, `TestSiteFetchesFilesOfTruncatedPacksThatTheRedoExtends` | [truncated-packs-in-sync](bugs/truncated-packs-in-sync.md) |
| AP1 | fixed | `TestRequestWithInvalidTrailerIsRefusedBeforeItIsSubmitted` | [api-deviations](bugs/api-deviations.md) |
| AP2 | fixed | `TestStoredUploadGetsNo429` | [stored-upload-gets-429](bugs/stored-upload-gets-429.md) |
| CI1 | fixed | `TestUnknownFileIsNotFoundWhileANodeJoins`, `TestPeerSearchMayOutlastAnAttemptTimeout` | [unknown-file-503-while-node-joins](bugs/unknown-file-503-while-node-joins.md) |
| CI2 | fixed | `TestRepairEndsWhileWritesAreLate` | [repair-starved](bugs/repair-starved.md) |
| CI3 | fixed | `TestRepeatedUploadFindsCopiesOutsideItsWriteQuorum` | [repeated-upload-is-new](bugs/repeated-upload-is-new.md) |
| CI4 | fixed | `TestReceiptOfAMirroredBacklogStepCoversDoubtfulEarlierFiles` | [backlog-receipt-without-earlier-file](bugs/backlog-receipt-without-earlier-file.md) |
| CI6 | fixed | `TestOwedFilesAreAcceptedOnlyIfThePeerHasTheirShard` | [accepted-files-skip-cut-back](bugs/accepted-files-skip-cut-back.md) |
| CI7 | fixed | `TestDeposedLeaderRefusesOpenCallsWhenItStepsDown`, `TestDeposedLeaderOfEmptyGroupRefusesOpenCalls` | [deposed-leader-drops-calls](bugs/deposed-leader-drops-calls.md) |
| CI8 | fixed | `TestOracleTreatsEnvelopeMissingAsFinalOnlyIfNotApplied`, `TestOracleComparesThePeersRunWithTheDeposedLeadersOwnState` | [oracle-envelope-missing](bugs/oracle-envelope-missing.md) |
| CI9 | fixed | `TestInconclusiveListIsRepeated` | [inconclusive-file-list](bugs/inconclusive-file-list.md) |
| CI10 | fixed | `TestTakeoverOfTheReportingSiteExcusesADuplicateOnlyAfterAPossibleDenial` | [checker-ignores-takeover-after-denial](bugs/checker-ignores-takeover-after-denial.md) |
| CI11 | fixed | `TestLocalTrialInATestRequiresAnExecutable` | [recover-runs-test-binary](bugs/recover-runs-test-binary.md) |
| CI12 | fixed | `TestNodeThatReachesAMinorityDoesNotFenceItsSite` | [isolated-node-fences-site](bugs/isolated-node-fences-site.md) |
| CI13 | fixed | `TestConflictingCreatesAreDecidedAfterATakeoverBySiteB` | [mirrors-wait-for-each-other](bugs/mirrors-wait-for-each-other.md) |
| CI14 | fixed | `TestRecoveryWaitsForANodeWithoutServices` | [recover-crashes-joining-node](bugs/recover-crashes-joining-node.md) |
| CL1 | fixed | `TestTransportReplayHasAnUnknownOutcome` | [transport-replay-hides-attempt](bugs/transport-replay-hides-attempt.md) |
| CL2 | fixed | `TestCanceledUploadStreamReturnsWhileReadBlocks` | [upload-stream-ignores-context](bugs/upload-stream-ignores-context.md) |
| CL3 | fixed | `TestCursorIsSavedOnlyAfterDelivery` | [feed-skips-events-on-socket](bugs/feed-skips-events-on-socket.md) |
| CL4 | fixed | `TestRefusedPurgeReportsAnUnansweredAttempt`, `TestRefusedAdminWriteReportsAnUnansweredAttempt`, `TestInputIsStoredAsGivenOrRefused` | [refused-purge-is-applied](bugs/refused-purge-is-applied.md) |
| CL5 | fixed | `TestSlowGatewayErrorsDoNotRestartTheRetryTimeout` | [follow-never-fails-behind-gateway](bugs/follow-never-fails-behind-gateway.md) |
| CL6 | fixed | `TestInputIsStoredAsGivenOrRefused` | [action-by-address-races-reassign](bugs/action-by-address-races-reassign.md) |
| CL7 | fixed | `TestDittoMarksThatEncloseARowAreRefused` | [ditto-marks-swallow-row](bugs/ditto-marks-swallow-row.md) |
| CL8 | fixed | `TestParsePartyDropsNoInput` | [party-flag-drops-input](bugs/party-flag-drops-input.md) |
| CL9 | fixed | `TestSiteThatDiesAndRestartsInACutMakesNoDuplicates`, `TestCommands` | [bulk-send-needs-list](bugs/bulk-send-needs-list.md) |
| CL10 | fixed | `TestUnknownAttemptBelongsToItsTenantAcrossTokens` | [tenants-share-unknown-outcome](bugs/tenants-share-unknown-outcome.md) |
| CL11 | fixed | `TestReassignmentKeepsOnlyANameOfBoundedSize` | [kept-name-bypasses-admission](bugs/kept-name-bypasses-admission.md) |
| CL12 | fixed | `TestArrivingSegmentsExtendTheBodyTimeout` | [node-cuts-moving-upload](bugs/node-cuts-moving-upload.md) |
| CL13 | fixed | `TestInputIsStoredAsGivenOrRefused` | [encoded-upload-stored-raw](bugs/encoded-upload-stored-raw.md) |
| CL14 | fixed | `TestPluralAndJoinedHeadersKeepTheirMeaning` | [plural-header-makes-signer](bugs/plural-header-makes-signer.md) |
| CL15 | fixed | `TestAmbiguousZIPFilesFail` | [zip-entry-in-vms-format](bugs/zip-entry-in-vms-format.md) |
| FE1 | fixed | `TestLateProposalDoesNotEndAPendingFence` | [pending-fence-ends-by-itself](bugs/pending-fence-ends-by-itself.md) |
| FE2 | fixed | `TestFeedEndAcceptsAStoredDeclaration` | [now-refused-after-restart](bugs/now-refused-after-restart.md) |
| FE3 | fixed | `TestTakeoverNeedsHalfOfAllMembersToReachTheWitness` | [drain-miscounts-witness-routes](bugs/drain-miscounts-witness-routes.md) |
| FI1 | fixed | `TestDeclarationReportsOnlyWhatEveryShardHasDone` | [declaration-repeat-refused](bugs/declaration-repeat-refused.md) |
| FI2 | fixed | `TestRotationAtASiteThatMissedOneIsTheNewest` | [rotation-order](bugs/rotation-order.md) |
| FI3 | fixed | `TestQueriesOfANodeWithoutHeartbeatsSettleThePresence` | [declaration-without-heartbeats](bugs/declaration-without-heartbeats.md) |
| FI4 | fixed | `TestDecommissionWaitsIfThePeerSiteLosesItsFiles` | [decommission-trusts-rebuilt-peer](bugs/decommission-trusts-rebuilt-peer.md), [reference-audit](reference-audit.md) |
| HI1 | fixed | `TestRequestWhoseStepWasVoidedIsNotRejected` | [voided-step-rejected](bugs/voided-step-rejected.md) |
| HI2 | fixed | `TestCursorBeyondTheMirrorMayHaveAnOldTime` | [valid-cursor-refused](bugs/valid-cursor-refused.md) |
| HI3 | fixed | `TestOnlyATakeoverThatVoidsCreatesFreesAKeyInDoubt` | [doubtful-takeover-duplicates](bugs/doubtful-takeover-duplicates.md) |
| RE1 | fixed | `TestReturnedDiskRestoresAStepWhoseFileArrivesLater` | [merge-drops-step-without-file](bugs/merge-drops-step-without-file.md) |
| RE2 | fixed | None: its code is [deleted](minimum-version.md) | [restore-from-before-upgrade](bugs/restore-from-before-upgrade.md) |
| RE3 | fixed | `TestStartingNodeKeepsAFileThatTheOthersHaveCollected` | [missed-delete-destroyed-merged-files](bugs/missed-delete-destroyed-merged-files.md) |
| RE4 | fixed | `TestDiskIsDescribedAgainAfterReadErrors`, `TestReadThatFailedCannotReleaseARepairedReplica` | [read-error-hides-records](bugs/read-error-hides-records.md) |
| RE5 | fixed | `TestSiteMapCommitsAfterMostOfItsReplicasHaveStopped` | [site-map-cannot-replace-itself](bugs/site-map-cannot-replace-itself.md) |
| RE6 | fixed | `TestReturnedDiskFollowsARestoredSiteWithALowerMapVersion`, `TestRestoredMapQuarantinesTheReplicaOfAForgottenMove` | [abandoned-site-map](bugs/abandoned-site-map.md) |
| RE7 | fixed | `TestOldDiskDoesNotApplyItsUncommittedEntries` | [old-disk-applies-uncommitted-entries](bugs/old-disk-applies-uncommitted-entries.md) |
| RE8 | fixed | `TestCleanupKeepsTheFilesOfStepsThatMayStillReturn` | [cleanup-during-pending-loss](bugs/cleanup-during-pending-loss.md) |
| RE9 | fixed | `TestDeclarationLastsOnlyWhileNoNodeHasHeardThePeer` | [declaration-outlives-rebuild](bugs/declaration-outlives-rebuild.md) |
| CC5 | fixed | `TestJoinedWordsSetTheRoleAndKeepThePartyID`, `TestJoinedEmailHeaderIsNeverMetadata`, `TestJoinedSecretHeaderIsRefused` | [csv-words-without-separator](bugs/csv-words-without-separator.md) |
| CC4 | fixed | `TestAlertRulesFireAsSpecified`, `TestKeyChangeDigestIsExportedExactly`, `TestKeyListReportsDifferentRevocationsOfEqualCount` | [key-changes-compared-by-count](bugs/key-changes-compared-by-count.md) |
| CC3 | fixed | `TestGatewayRefusalOfProbeDoesNotRestartTheRetryTimeout`, `TestFollowContinuesIfGatewayTimesOutOnlyLongPolls` | [gateway-hides-readiness](bugs/gateway-hides-readiness.md) |
| CC6 | fixed | `TestAlertRulesFireAsSpecified`, `TestNetworkErrorDoesNotHideResponseOfStartingNode`, `TestNodeWithoutMajorityDoesNotReportPeerSiteAsReachable` | [total-outage-without-alert](bugs/total-outage-without-alert.md) |
| RS2 | fixed | `TestCopiedBootstrapMarkersGiveUpNoGrantedSteps`, `TestReinstalledNodesOfASiteThatGrewInIsolationStartNoSecondSite` | [copied-marker](bugs/copied-marker.md), [second-site](bugs/second-site.md) |
| GR1 | fixed | `TestClusterResumesAfterAStaggeredShutdownAndAReboot`, `TestOnlyADetachOfThisRunExplainsAnOpenMirror` | [reboot-after-graceful-stop](bugs/reboot-after-graceful-stop.md) |
| GR3 | fixed | `TestMachinesRestoredToAGracefulStopSignNothingTwice`, `TestReplacedMachinesNeedTheOperator` | [restore-without-evidence](bugs/restore-without-evidence.md) |
| HS4 | fixed | `TestNodeThatLacksTwoRoutesNeitherFencesNorMisreportsItsSite`, `TestRelayUsesTheNodeThatReachesTheTarget` | [lost-routes-fence-site](bugs/lost-routes-fence-site.md) |
| RB2 | fixed | `TestSiteWithAnExhaustedAndADeadNodeFencesItselfUntilThereIsSpace`, `TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards` | [full-and-dead-node](bugs/full-and-dead-node.md) |
| RB5 | fixed | `TestDrainIsRefusedWhileTheOtherSiteDrains`, `TestDrainedSiteIsReadyOnlyWhileTheOtherSiteIsNot`, `TestDrainedSiteIsReadyInALinkCutOnlyWhileTheWitnessHasLostTheOtherSite`, `TestSiteDrainFailsOnAnObstacleBeforeTheHandoff` | [drain-leaves-no-ready-node](bugs/drain-leaves-no-ready-node.md) |
| SF1 | fixed | `TestRefusalAfterTheDeadlineRequestIsDefinite` | [refused-command-unknown-outcome](bugs/refused-command-unknown-outcome.md) |
| GR6 | fixed | `TestSiteThatDetachedBeforeAPowerLossResumes` | [reboot-after-graceful-stop](bugs/reboot-after-graceful-stop.md) |
| RO1 | fixed | `TestLoneSiteRestoredWithTruncatedAnchorsSealsNothingTwice`, `TestStampDetectsARestore` | [damaged-anchor-stamp](bugs/damaged-anchor-stamp.md) |
| FS1 | fixed | `TestFenceNamesTheNodesThatMayStillAcknowledge`, `TestFenceWhoseProposalEndsAfterAnAttemptHasUnknownOutcome` | [fence-applies-after-no-quorum](bugs/fence-applies-after-no-quorum.md) |
| CK1 | fixed | `TestRepeatedUploadIsNotTwoSiteAfterTheOtherSiteIsWiped` | [independent-check-of-the-speed-work](independent-check-of-the-speed-work.md) |
| CK3 | fixed | `TestLateVoterAndEmptyWitnessCauseNoLossReport`, `TestEmptyWitnessCausesLossReportOnlyWithoutProofOfTheLastWrites` | [false-loss-report-with-a-late-voter](bugs/false-loss-report-with-a-late-voter.md) |
| CK2 | fixed | `TestDrainStoresTheRightBytesWhateverTheBase` | [independent-check-of-the-speed-work](independent-check-of-the-speed-work.md) |
| FR1 | fixed | `TestNoShardWaitsForAFileOfTwoDeadMachines` | [third-holder](third-holder.md) |
| FS2 | fixed | `TestPeerTakesOverFromSiteWithSlowDiskAndDeadNode`, `TestSiteIsStalledOnlyAfterMostOfItHasBeenDownForTheDelay` | [slow-disk-and-dead-node](bugs/slow-disk-and-dead-node.md) |
| FS3 | fixed | `TestRelayedUploadCompletesOnSlowLink` | [relayed-upload-times-out](bugs/relayed-upload-times-out.md) |
| FS4 | fixed | `TestHandoffWithoutThePeerSiteKeepsAFileDeleted` | [handoff-in-link-cut-revives-files](bugs/handoff-in-link-cut-revives-files.md) |
| FL1 | fixed | `TestTransferThatFindsOldCopiesRenewsTheUploadTime` | [upload-time-at-one-site](bugs/upload-time-at-one-site.md) |
| RB1 | fixed | `TestRosterOfARestoredMapUndoesNoChange`, `TestRestoredSiteKeepsLaterMemberChanges`, `TestRestoredSiteMergesTheDisksOfNodesAddedLater` | [restore-reverts-members](bugs/restore-reverts-members.md) |
| MB1 | fixed | `TestRosterOfARestoredMapUndoesNoChange`, `TestRestoredSiteKeepsLaterMemberChanges`, `TestRestoredSiteMergesTheDisksOfNodesAddedLater` | [restore-reverts-members](bugs/restore-reverts-members.md) |
| RB3 | fixed | `TestDestroyedSiteIsRebuiltWithThreeOfFiveMachines` | [rebuild-with-a-majority](bugs/rebuild-with-a-majority.md) |
| RB4 | fixed | `TestUpgradeFinishesOnceADeadNodeIsDecommissioned` | [upgrade-with-a-dead-node](bugs/upgrade-with-a-dead-node.md) |
| RB6 | fixed | `TestQuarantineNeedsNoSpaceForASecondCopy` | [quarantine-fills-the-disk](bugs/quarantine-fills-the-disk.md) |
| MB2 | fixed | `TestQuarantineNeedsNoSpaceForASecondCopy` | [quarantine-fills-the-disk](bugs/quarantine-fills-the-disk.md) |
| RB8 | fixed | `TestRecoveryOfAFencedSiteAsksForAResume`, `TestRecoverySucceedsWithOneExhaustedDisk` | [recover-reports-wrong-waits](bugs/recover-reports-wrong-waits.md) |
| RB9 | fixed | `TestRecoveryOfAFencedSiteAsksForAResume`, `TestRecoverySucceedsWithOneExhaustedDisk` | [recover-reports-wrong-waits](bugs/recover-reports-wrong-waits.md) |
| RB10 | fixed | `TestRebuildWithALostFileFinishesOnceTheDeadNodeIsGivenUp`, `TestCatchUpFindingNamesDecommissionOnlyIfFilesMayAwaitADownNode`, `TestUncountedFileBacklogIsShownAsOwed` | [lost-file-with-a-dead-node](bugs/lost-file-with-a-dead-node.md) |
| CU2 | fixed | `TestLargeRecordsSucceedOrGet429AndFailNoOtherTenant`, `TestStalledLargeRecordCausesNoRefusalOnIdleLink`, `TestFailedLargeRecordCountsWhileLinkIsSaturated` | [large-records-overload-link](bugs/large-records-overload-link.md) |
| CU4 | fixed | `TestDownloadOfMissingLargeFileSendsNoByteBeforeItsFetchEnds`, `TestReadersOfOwedRecordShareItsPages`, `TestComparisonWaitsWhileLargeOwedFileAdvances` | [downloads-starve-fetch](bugs/downloads-starve-fetch.md) |
| CU5 | fixed | `TestCreateThatSpansThePeersReturnSendsItsFilesFirst`, `TestFileThatCannotCrossDelaysOnlyItsEnvelope` | [upload-spans-return](bugs/upload-spans-return.md) |
| CU6 | fixed | `TestPushesOfOwedFilesFailNoUploadOfAnotherTenant` | [pushes-block-uploads](bugs/pushes-block-uploads.md) |
| HS1 | fixed | `TestNodeThatReceivesNoLargeRepliesIsIsolated`, `TestIsolatedLeaderTransfersToRespondingVoter` | [node-receives-no-large-frames](bugs/node-receives-no-large-frames.md) |
| HS6 | fixed | `TestNodeThatReachesHalfOfItsSiteSharesTheVerdict` | [half-connected-node-has-no-verdict](bugs/half-connected-node-has-no-verdict.md) |
| HS2 | fixed | `TestStalledDataConnectionRevealsMTUBlackHole`, `TestStalledDataConnectionGivesNoVerdictWhileLargeFramesArrive` | [link-drops-large-packets](bugs/link-drops-large-packets.md) |
| HS5 | fixed | `TestEmptySiteIsBootstrappedByTheOnlyNodeWithRoutes` | [rebuild-waits-for-cut-node](bugs/rebuild-waits-for-cut-node.md) |
| CC7 | fixed | `TestPostFileRefusesFramedOrEncodedBody` | [framed-upload-stored-raw](bugs/framed-upload-stored-raw.md) |
| LE1 | fixed | `TestCreateRepeatedAtAResumedSiteMakesOneEnvelope`, `TestSuspendedSiteWithdrawsACreateThatItsPeerHasAcknowledged` | [create-after-suspension](bugs/create-after-suspension.md) |
| CM1 | fixed | `TestAutomaticFenceCountsStoppedMembersOfThePeer` | [drain-miscounts-witness-routes](bugs/drain-miscounts-witness-routes.md) |
| HS3 | fixed | `TestFeedDoesNotEndBeforeTwoSiteSteps` | [feed-ends-behind-tentative-step](bugs/feed-ends-behind-tentative-step.md) |
| CU1 | fixed | `TestPurgeOfEnvelopeWithOwedFileBlocksNoSigning` | [purge-blocks-gate](bugs/purge-blocks-gate.md) |
| CU3 | fixed | `TestRecordBeyondItsReservationIsSpacedByItsSize` | [large-records-paced-as-small](bugs/large-records-paced-as-small.md) |
| RB7 | fixed | `TestRetirementCoversKeysThatNoReachableNodeKnows` | [retired-key-returns](bugs/retired-key-returns.md) |
| CI15 | fixed | `TestDuplicateOfAForwardedCreateIsAViolation` | [forwarded-create-miscounted](bugs/forwarded-create-miscounted.md) |
| CC2 | fixed | `TestOnlyAnUnavailableFileLetsPurgeSkipItsRead` | [purge-with-lost-file](bugs/purge-with-lost-file.md) |
| CC1 | fixed | `TestRefusalAfterTheDeadlineRequestIsDefinite` | [refused-command-unknown-outcome](bugs/refused-command-unknown-outcome.md) |
| GR5 | fixed | None | [power-loss-without-witness](bugs/power-loss-without-witness.md) |
| MS1 | fixed | `TestTwoFullNodesFailNoWriteAtTheOtherSite` | [space-fence-never-ends](bugs/space-fence-never-ends.md) |
| RS1 | fixed | `TestLoneSiteRestoredWholeSealsNothingTwice`, `TestIsolatedSiteRestoredWholeSealsNoPrivateEnvelopeTwice` | [restore-without-evidence](bugs/restore-without-evidence.md) |
| GR2 | fixed | `TestOnlyADetachOfThisRunExplainsAnOpenMirror`, `TestSiteThatDetachedBeforeAPowerLossResumes` | [reboot-after-graceful-stop](bugs/reboot-after-graceful-stop.md) |
| GR4 | fixed | `TestReplacedMachinesNeedTheOperator` | [restore-without-evidence](bugs/restore-without-evidence.md) |
| MS2 | fixed | `TestDrainedSiteThatHasTakenOverIsReadyWhileThePeerIsCutOff` | [drained-home-is-unready](bugs/drained-home-is-unready.md) |
| LT1 | fixed | `TestWindowGrowsOnAnIdleLinkWithALongRoundTrip` | [window-ignores-round-trip](bugs/window-ignores-round-trip.md) |
| LT2 | fixed | `TestWindowGrowsOnAnIdleLinkWithALongRoundTrip` | [window-ignores-round-trip](bugs/window-ignores-round-trip.md) |
| CI16 | fixed | `TestManifestOfAnInterruptedFirstStartIsNoLoss` | [interrupted-first-start](bugs/interrupted-first-start.md) |
| DR1 | fixed | `TestBothSitesRestoredToAGracefulStopWaitForTheWitness`, `TestRebootedSitesConfirmEachOtherOnlyAfterTheWitnessHasAnswered` | [restore-without-evidence](bugs/restore-without-evidence.md) |
| DR3 | fixed | `TestEndedRecoveryDoesNotApplyAtAResumedNode`, `TestOperatorMethodRefusesAnExpiredOrForeignDeadline` | [late-recovery-at-paused-node](bugs/late-recovery-at-paused-node.md) |
| DT1 | fixed | `TestLargeRecordIsRefusedAfterAnotherWaitOnSaturatedLink`, `TestLargeRecordsSucceedOrGet429AndFailNoOtherTenant` | [large-record-after-another-queue](bugs/large-record-after-another-queue.md) |
| DT2 | fixed | `TestReturnedDiskDoesNotImposeItsMapWhileANodeIsDown` | [abandoned-map-with-silent-node](bugs/abandoned-map-with-silent-node.md) |
| DT3 | fixed | None | [tests-fail-after-a-stall](bugs/tests-fail-after-a-stall.md) |
| DT4 | fixed | `TestQuiescentFollowersReplaceAQuarantinedLeader` | [quarantined-leader-of-idle-group](bugs/quarantined-leader-of-idle-group.md) |
| TC1 | fixed | `TestLaterBulkSendRequestsOnlyTheLostRowsAgain`, `TestReceiptCheckDoesNotRetryForADestroyedOrigin`, `TestReadReportsADestroyedOriginOnlyAfterTheDeclaration` | [later-bulk-call-replays-lost-rows](bugs/later-bulk-call-replays-lost-rows.md) |
| CI18 | fixed | `TestDecommissionReportsGivenUpFilesHoweverSoonTheNodeIsRemoved` | [given-up-files-not-reported](bugs/given-up-files-not-reported.md) |
| CI19 | fixed | `TestEmptyEntryOfADeposedLeaderIsNotQuarantined` | [empty-entry-is-quarantined](bugs/empty-entry-is-quarantined.md) |
| CI20 | fixed | `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer` | [test-hides-the-exit-it-needs](bugs/test-hides-the-exit-it-needs.md) |
| CI21 | fixed | None: its code is [deleted](minimum-version.md) | [forwarded-create-refused-but-applied](bugs/forwarded-create-refused-but-applied.md) |
| AT1 | fixed | `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` | [csv-signer-with-wrong-address](bugs/csv-signer-with-wrong-address.md) |
| AT2 | fixed | `TestReaderJoinsNoWatchThatBeganAtALaterCursor` | [long-poll-joins-later-watch](bugs/long-poll-joins-later-watch.md) |
| AT3 | fixed | `TestRequestBehindAnotherUploadOfItsHTTP2ConnectionIsNotAbandoned` | [http2-uploads-cancel-each-other](bugs/http2-uploads-cancel-each-other.md) |
| AT4 | fixed | `TestWaitingLongPollLearnsThatEventsAreHeldBack` | [long-poll-has-stale-has-more](bugs/long-poll-has-stale-has-more.md) |
| AT6 | fixed | `TestCallTriesAnUnreadySiteIfOnlyThatCanAnswer` | [client-avoids-drained-home](bugs/client-avoids-drained-home.md) |
| AT7 | fixed | None | [client-docs-understate-duplicate](bugs/client-docs-understate-duplicate.md) |
| TA1 | fixed | `TestLateVoterRestoresWhatAnOldDiskHasForgotten` | [committed-tail-is-dropped](bugs/committed-tail-is-dropped.md) |
| TA2 | fixed | `TestCountersAndVerdictsTravel` | [refuting-voter-is-not-counted](bugs/refuting-voter-is-not-counted.md) |
| TA3 | fixed | `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` | [csv-signer-with-wrong-address](bugs/csv-signer-with-wrong-address.md) |
| TA4 | fixed | `TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope`, `TestMergeThatRacesARepeatAtTheHomeMakesOneEnvelope` | [replaced-node-restores-duplicate](bugs/replaced-node-restores-duplicate.md) |
| TB6 | fixed | `TestRoundDoesNotWaitForNodesThatAreDown` | [clock-round-waits-for-dead-nodes](bugs/clock-round-waits-for-dead-nodes.md) |
| TC3 | fixed | `TestLongPollOutlastsTheRestOfItsRequestTimeout` | [long-poll-times-out-after-a-stall](bugs/long-poll-times-out-after-a-stall.md) |
| HT1 | fixed | `TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope` | [uncommitted-tail-is-merged](bugs/uncommitted-tail-is-merged.md) |
| HT2 | fixed | `TestExtensionKeepsTheKeyAndTheEventIDOnlyOfStepsThatMayBeAcknowledged` | [uncommitted-tail-is-merged](bugs/uncommitted-tail-is-merged.md) |
| TD1 | fixed | `TestLateVoterRestoresWhatAnOldDiskThatIsDownAgainHasForgotten` | [committed-tail-is-dropped](bugs/committed-tail-is-dropped.md) |
| OT1 | fixed | `TestRestoredSiteCollectsTheFilesOfEnvelopesPurgedSince`, `TestFileThatThePeerSiteHasCollectedIsACandidateOfTheNextRound` | [restore-keeps-purged-files](bugs/restore-keeps-purged-files.md) |
| OT3 | fixed | `TestNodeThatIsDownIsRemovedOnlyAfterACleanAuditOrAConfirmation` | [upgrade-keeps-a-dead-node](bugs/upgrade-keeps-a-dead-node.md), [reference-audit](reference-audit.md) |
| OT7 | fixed | `TestNodeThatIsDownIsRemovedOnlyAfterACleanAuditOrAConfirmation` | [peer-growth-keeps-a-dead-node](bugs/peer-growth-keeps-a-dead-node.md), [reference-audit](reference-audit.md) |
| TB1 | fixed | `TestRepairConfirmsTheCopyOfALaterUpload`, `TestLaterUploadExistsWithOneHolder` | [stale-tombstones](bugs/stale-tombstones.md) |
| TB4 | fixed | `TestRepairConfirmsTheCopyOfALaterUpload`, `TestLaterUploadExistsWithOneHolder` | [stale-tombstones](bugs/stale-tombstones.md) |
| TB2 | fixed | `TestComparisonDoesNotFetchARevivedFile` | [comparison-fetches-deleted-files](bugs/comparison-fetches-deleted-files.md) |
| DC1 | fixed | `TestWorkersHaveDescriptorsForEveryConnection`, `TestPoolForwardsAndCutsAllChannelsWithinTheDescriptorLimit`, `TestPoolReportsExhaustedDescriptors`, `TestPoolReportsExitOfWorker`, `TestStarvedLoopHasBoundedPendingConnections` | [proxy-descriptors](bugs/proxy-descriptors.md) |
| DC2 | fixed | `TestHandoffIsAuthorizedIfMostNodesAreSilentTowardsTheWitness` | [checker-rejects-handoff-after-node-cut](bugs/checker-rejects-handoff-after-node-cut.md) |
| OT4 | fixed | `TestLastSiteRestoredFromBeforeTwoReplacementsAcceptsUploads`, `TestRecoveryGivesUpOnlyRemovedMembers`, `TestRecoveryWaitsForFileGroupsWithoutAWriteQuorum` | [restored-site-awaits-removed-nodes](bugs/restored-site-awaits-removed-nodes.md) |
| OT6 | fixed | `TestDrainNeedsAPeerThatCanTakeOver` | [drain-with-recovering-witness](bugs/drain-with-recovering-witness.md) |
| OT5 | fixed | `TestRebuiltSiteReissuesNoInvitedName` | [invited-name-reissued](bugs/invited-name-reissued.md) |
| DM1 | fixed | `TestStopIsSafeOnlyWithTwoOtherCurrentCopies`, `TestRemovalOfADeadMergingNodeReportsLoss` | [stop-with-unmerged-data](bugs/stop-with-unmerged-data.md) |
| DM3 | fixed | `TestDeclarationReachesMembersThatARestoredMapLacks` | [declaration-misses-added-nodes](bugs/declaration-misses-added-nodes.md) |
| TB3 | fixed | `TestStopMustLeaveARaftQuorumOfNodesWithSpace` | [stop-beside-exhausted-voter](bugs/stop-beside-exhausted-voter.md) |
| DL1 | fixed | `TestCompactionFailsBeforeTheDiskIsFullAndResumesWithSpace` | [compaction-fills-the-disk](bugs/compaction-fills-the-disk.md) |
| DL2 | fixed | `TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards`, `TestShardNodesBeforeMoveOmitTheNewReplica` | [one-exhausted-shard-blocks-writes](bugs/one-exhausted-shard-blocks-writes.md) |
| OT2 | fixed | `TestStopMustLeaveAWriteQuorumOfNodesWithSpace` | [stop-beside-full-node](bugs/stop-beside-full-node.md) |
| AT5 | fixed | `TestSaturationEndsWhenLinkIsCut` | [saturation-outlives-link](bugs/saturation-outlives-link.md) |
| HT6 | fixed | `TestDestroyedSiteRevivesNoCreateThatItsTakeoverVoided`, `TestReseedVoidsOnlyATentativeCreateThatAnExpressCopyReplaces` | [destroyed-site-revives-creates](bugs/destroyed-site-revives-creates.md) |
| HT4 | fixed | `TestKeptCreateIsServedWhileTakeoverIsBehindBacklog`, `TestPartialGrantExcludesAnEnvelopeWithASkippedStep` | [kept-create-behind-backlog](bugs/kept-create-behind-backlog.md) |
| DK1 | fixed | `TestLongestFeedCursorIsWithinTheHeaderLimit`, `TestFeedCursorLengthIsBoundedPerShard` | [feed-cursor-over-header-limit](bugs/feed-cursor-over-header-limit.md) |
| DK2 | fixed | `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt` | [later-bulk-call-forgets-rows](bugs/later-bulk-call-forgets-rows.md) |
| TB5 | fixed | `TestRepairConfirmsTheCopyOfALaterUpload`, `TestLaterUploadExistsWithOneHolder` | [stale-tombstones](bugs/stale-tombstones.md) |
| TD2 | fixed | `TestLateVoterRestoresWhatAnOldDiskHasForgotten` | [committed-tail-is-dropped](bugs/committed-tail-is-dropped.md) |
| TD3 | fixed | `TestOldDiskLeavesARunUnprovenBeforeAnyDecision`, `TestOverwrittenTailLeavesARunUnprovenUnlessAllDisksAreProven` | [committed-tail-is-dropped](bugs/committed-tail-is-dropped.md) |
| TD4 | fixed | `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` | [csv-signer-with-wrong-address](bugs/csv-signer-with-wrong-address.md) |
| TF2 | fixed | `TestNodeThatIsDownIsRemovedOnlyAfterACleanAuditOrAConfirmation` | [sites-vouch-for-each-other](bugs/sites-vouch-for-each-other.md), [reference-audit](reference-audit.md) |
| TE1 | fixed | `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes` | [sites-vouch-for-each-other](bugs/sites-vouch-for-each-other.md), [reference-audit](reference-audit.md) |
| TF4 | fixed | `TestAttemptRequestsALostRowBeforeTheRowsOfThePreviousAttempt` | [resumed-bulk-send-omits-first-row](bugs/resumed-bulk-send-omits-first-row.md) |
| CI22 | fixed | `TestRemovedNodeCommitsNoRegistration` | [removed-node-registers-again](bugs/removed-node-registers-again.md) |
| EE2 | fixed | `TestRestoredDiskThatIsMountedLateSealsNothingTwice`, `TestDiskOfARestoredMachineStaysUnprovenAfterARunOnAnotherDisk` | [restored-disk-mounted-late](bugs/restored-disk-mounted-late.md) |
| EE9 | fixed | `TestDeclarationThatWaitsPrintsANotice` | [restored-site-awaits-removed-nodes](bugs/restored-site-awaits-removed-nodes.md) |
| EF1 | fixed | `TestCursorTimeDoesNotRiseWithRepeatedEncoding` | [cursor-skips-restored-steps](bugs/cursor-skips-restored-steps.md) |
| HU2 | fixed | `TestCursorIsLostIfARestoredRowReusesItsPosition`, `TestCursorStoresTheRestoreTimeOfAnEvent` | [cursor-skips-restored-steps](bugs/cursor-skips-restored-steps.md) |
| HU3 | fixed | `TestStepsAtAReusedPositionHaveDifferentEventIDs`, `TestRestoredStepKeepsTheFormatOfItsEventID` | [event-id-of-reused-position](bugs/event-id-of-reused-position.md) |
| HU5 | fixed | `TestExtensionKeepsAnExtendedEventID` | [event-id-of-reused-position](bugs/event-id-of-reused-position.md) |
| AU1 | fixed | `TestNodeIsNotReadyWhileMostOfItsSiteIsNotAdmitted` | [ready-beside-unadmitted-nodes](bugs/ready-beside-unadmitted-nodes.md) |
| AU2 | fixed | `TestTruncatedRefusalIsRetried` | [truncated-refusal](bugs/truncated-refusal.md) |
| AU3 | fixed | `TestUncoveredFileGroupsAreExported` | [no-alert-for-uncovered-files](bugs/no-alert-for-uncovered-files.md) |
| AU4 | fixed | `TestFeedStartsOnANewLineAfterAPartialOne` | [feed-continues-partial-line](bugs/feed-continues-partial-line.md) |
| AU5 | fixed | `TestColumnThatMayBeAPartysFieldIsNotSilentlyMetadata`, `TestSpreadsheetDates` | [party-field-becomes-metadata](bugs/party-field-becomes-metadata.md) |
| AU6 | fixed | `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` | [bulk-repeat-in-outage-is-silent](bugs/bulk-repeat-in-outage-is-silent.md) |
| AU7 | fixed | `TestBulkSendThatIsRefusedAfterAnUnansweredAttemptMayHaveBeenSent` | [nothing-sent-after-unanswered-attempt](bugs/nothing-sent-after-unanswered-attempt.md) |
| AU8 | fixed | `TestBulkSendWithAPurgedFirstRowWaitsInACut` | [purged-first-row-has-no-origin](bugs/purged-first-row-has-no-origin.md) |
| AU9 | fixed | `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt` | [map-order-hides-receipts](bugs/map-order-hides-receipts.md) |
| AU10 | fixed | `TestDownloadThatBreaksAfterItsLastByteSucceeds` | [download-breaks-after-last-byte](bugs/download-breaks-after-last-byte.md) |
| OU5 | fixed | `TestRestoreOfTheOnlyCopyRevivesNoRevokedToken` | [restore-procedure-drops-revocations](bugs/restore-procedure-drops-revocations.md) |
| EE1 | fixed | `TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope` | [replaced-node-restores-duplicate](bugs/replaced-node-restores-duplicate.md) |
| HU4 | fixed | `TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope` | [replaced-node-restores-duplicate](bugs/replaced-node-restores-duplicate.md) |
| EK1 | fixed | `TestOracleIgnoresACreateThatALostGroupApplies` | [simulated-lost-group-applies](bugs/simulated-lost-group-applies.md) |
| TH1 | fixed | None: its code is [deleted](minimum-version.md) | [behind-disk-serves-at-version-1](bugs/behind-disk-serves-at-version-1.md) |
| AV1 | fixed | `TestBulkSendRepeatsASingleSiteUploadAfterAFailover` | [bulk-send-uploads-once](bugs/bulk-send-uploads-once.md) |
| AV2 | fixed | `TestRemarkHidesNoFieldOfANamedPartyOrTheEnvelope` | [remark-hides-field](bugs/remark-hides-field.md) |
| AV4 | fixed | `TestSlowCallbackIsNoStallOfTheNode` | [callback-counts-as-stall](bugs/callback-counts-as-stall.md) |
| AV5 | fixed | `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` | [summary-denies-duplicates](bugs/summary-denies-duplicates.md) |
| OU4 | fixed | `TestRecoveryEndsIfItsWaitsOnlyAlternate`, `TestStalledRecoveryNamesTheRecoveryOfTheOtherSite` | [recover-waits-without-end](bugs/recover-waits-without-end.md) |
| TH2 | fixed | None: its code is [deleted](minimum-version.md) | [recover-hides-unfinished-upgrade](bugs/recover-hides-unfinished-upgrade.md) |
| TI1 | fixed | `TestTakeoverFreesNoKeyInDoubtAfterThePeerHasReturned`, `TestKeyOfReturnedSiteMakesOneEnvelopeInCutDuringCatchUp` | [takeover-outlives-return](bugs/takeover-outlives-return.md) |
| AV6 | fixed | `TestCallbackErrorOfAnotherRequestKeepsTheSingleSiteReceipts` | [callback-error-drops-receipts](bugs/callback-error-drops-receipts.md) |
| HV1 | fixed | `TestMergeWaitsForARepeatThatIsBehindABacklog`, `TestMergeRestoresACreateThatWasNotRepeated` | [merge-ignores-repeat-behind-backlog](bugs/merge-ignores-repeat-behind-backlog.md) |
| HV2 | fixed | `TestMergeCommandOmitsTheStepsOfTheLiveChain`, `TestMergeCommandAppliesOnlyAfterItsOmittedSteps` | [merge-command-has-whole-chain](bugs/merge-command-has-whole-chain.md) |
| EM1 | fixed | `TestMergePinsItsFilesAtTheEpochOfARunningCleanupRound`, `TestMergeRestoresNoStepWhoseStagedFileCleanupHasDeleted`, `TestMergeStagesOnlyTheFilesOfUnacknowledgedSteps` | [cleanup-races-merge](bugs/cleanup-races-merge.md) |
| OU1 | fixed | `TestSiteWithAnExhaustedNodeAndAReplacedDiskFencesItselfUntilThereIsSpace`, `TestNonvotingReplicaDoesNotCountTowardsTheQuorumOfItsShard` | [new-replica-counts-as-voter](bugs/new-replica-counts-as-voter.md) |
| OU2 | fixed | `TestSiteWithADeadNodeAndAReplacedDiskFencesItself`, `TestOneDeadNodeCanBreakTheQuorumOfAnUnstableShard` | [new-replica-counts-as-voter](bugs/new-replica-counts-as-voter.md) |
| OU6 | fixed | `TestDeclaredSiteThatIsRebuiltWithoutANodeDoubtsNoEnvelope`, `TestOnlyTheFirstGenerationFollowsADeclaration` | [partial-rebuild-stays-in-doubt](bugs/partial-rebuild-stays-in-doubt.md) |
| TG1 | fixed | `TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite` | [planned-changes-end-the-proof](bugs/planned-changes-end-the-proof.md), [reference-audit](reference-audit.md) |
| TG2 | fixed | `TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite` | [planned-changes-end-the-proof](bugs/planned-changes-end-the-proof.md), [reference-audit](reference-audit.md) |
| EA2 | fixed | `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes`, `TestDecommissionWaitsIfThePeerSiteLosesItsFiles` | [removal-under-overload](bugs/removal-under-overload.md) |
| HW1 | fixed | `TestMergeWaitsForARepeatThatIsBehindABacklog` | [merge-ignores-repeat-behind-backlog](bugs/merge-ignores-repeat-behind-backlog.md) |
| ER1 | fixed | `TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite` | [planned-changes-end-the-proof](bugs/planned-changes-end-the-proof.md), [reference-audit](reference-audit.md) |
| TK2 | fixed | `TestUncoveredShardIsRebuiltFromQuarantinedVotersOnlyIfAllArePresent` | [recover-replaces-replica-at-version-1](bugs/recover-replaces-replica-at-version-1.md) |
| TK3 | fixed | None: its code is [deleted](minimum-version.md) | [restore-starts-empty-at-version-1](bugs/restore-starts-empty-at-version-1.md) |
| ET1 | fixed | None: its code is [deleted](minimum-version.md) | [empty-disk-restarts-at-version-1](bugs/empty-disk-restarts-at-version-1.md) |
| TK4 | fixed | `TestPartyWithoutCountersDoesNotReplaceASilentOne` | [old-peer-marks-disk-checked](bugs/old-peer-marks-disk-checked.md) |
| TK5 | fixed | `TestVerdictAfterARestartLoop` | [failed-starts-mark-disk-behind](bugs/failed-starts-mark-disk-behind.md) |
| TM1 | fixed | `TestLongCreateOfADisconnectedClientIsNotAppliedAtAnyAge` | [large-create-hides-its-age](bugs/large-create-hides-its-age.md) |
| TL1 | fixed | `TestDepartingReplicaCountsAsVoterOnceItsSuccessorIsPromoted`, `TestSiteResumesOnlyWithSpaceAndLeaders` | [departed-replica-fences-site](bugs/departed-replica-fences-site.md) |
| TL2 | fixed | `TestBootstrapWithAllNodesFollowsADeclarationOnlyIfThePeerHasOne` | [node-fails-during-declared-rebuild](bugs/node-fails-during-declared-rebuild.md) |
| TM3 | fixed | `TestLossReportRestoresNoConflictingStepOfAnIntactGroup`, `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss` | [declaration-restores-own-tail](bugs/declaration-restores-own-tail.md) |
| TM4 | fixed | `TestLossReportRestoresNoConflictingStepOfAnIntactGroup`, `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss` | [declaration-restores-own-tail](bugs/declaration-restores-own-tail.md) |
| CI23 | fixed | `TestCommandThatFailsWhileItsNodeIsBeingRemovedIsNoError` | [snapshot-of-removed-node](bugs/snapshot-of-removed-node.md) |
| TN1 | fixed | `TestDecommissionWaitsIfIndexesAreRebuiltWithoutTheirPacks` | [new-index-hides-a-loss](bugs/new-index-hides-a-loss.md), [reference-audit](reference-audit.md) |
| TN2 | fixed | `TestDecommissionWaitsIfIndexesOutliveTheirPacks` | [in-sync-despite-known-losses](bugs/in-sync-despite-known-losses.md), [reference-audit](reference-audit.md) |
| TQ1 | fixed | `TestLossIsLimitedToDeclaredPeerForSourcesBetweenDeclarations` | [second-declaration-restores-own-tail](bugs/second-declaration-restores-own-tail.md) |
| TP1 | fixed | None: its code is [deleted](minimum-version.md) | [upgraded-peer-marks-disk-checked](bugs/upgraded-peer-marks-disk-checked.md) |
| TP2 | fixed | None: its code is [deleted](minimum-version.md) | [silent-site-node-ignored-at-version-1](bugs/silent-site-node-ignored-at-version-1.md) |
| TR1 | fixed | `TestCreateOfADisconnectedTLSClientIsNotAppliedAtAnyAge` | [close-alert-hides-request-age](bugs/close-alert-hides-request-age.md) |
| HX1 | fixed | None: its code is [deleted](minimum-version.md) | [old-copies-close-the-grant-at-version-1](bugs/old-copies-close-the-grant-at-version-1.md) |
| AW1 | fixed | `TestReceiptsOfASiteInDoubtDoNotBlockTheOtherSite` | [resumed-bulk-send-blocks-both-sites](bugs/resumed-bulk-send-blocks-both-sites.md) |
| AW2 | fixed | `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` | [bulk-summary-ignores-other-order](bugs/bulk-summary-ignores-other-order.md) |
| HX2 | fixed | None: its code is [deleted](minimum-version.md) | [restored-majority-serves-at-version-1](bugs/restored-majority-serves-at-version-1.md) |
| AW3 | fixed | `TestSingleSiteReceiptsAfterACallbackErrorAreRemembered` | [callback-error-drops-receipts](bugs/callback-error-drops-receipts.md) |
| TS4 | fixed | None: its code is [deleted](minimum-version.md) | [recover-at-an-old-node](bugs/recover-at-an-old-node.md) |
| TS1 | fixed | None: its code is [deleted](minimum-version.md) | [old-copies-vote-at-version-1](bugs/old-copies-vote-at-version-1.md) |
| TS2 | fixed | None: its code is [deleted](minimum-version.md) | [old-copies-vote-at-version-1](bugs/old-copies-vote-at-version-1.md) |
| HY1 | fixed | `TestDeclarationRemovesNoStepThatTheSurvivorAcknowledges` | [declaration-removes-new-steps](bugs/declaration-removes-new-steps.md) |
| EX1 | fixed | `TestNodeThatIsDownIsRemovedOnlyAfterACleanAuditOrAConfirmation` | [new-node-counts-as-a-lost-store](bugs/new-node-counts-as-a-lost-store.md), [reference-audit](reference-audit.md) |
| TU1 | fixed | None: its code is [deleted](minimum-version.md) | [old-nodes-end-the-admission-wait](bugs/old-nodes-end-the-admission-wait.md) |
| CI24 | fixed | `TestLegalHistoriesHaveNoViolation`, `TestEachCheckFindsItsPlantedBugs` | [checker-ignores-lost-expiry](bugs/checker-ignores-lost-expiry.md) |
| CI25 | fixed | `TestTransferTargetWithAnotherStateNeverServes`, `TestLeaderAcknowledgesNothingAfterTimeoutNow`, `TestDetachedLeaderAnswersOnlyFromAConfirmedState`, `TestDivergedLeaderThatIsCutOffConfirmsNothing`, `TestCandidateThatDiffersFromAConfirmedStateNeverServes`, `TestProgramWithAnotherRuleLosesNoSingleSiteStep` | [divergence-at-a-transfer](bugs/divergence-at-a-transfer.md) |
| CI26 | fixed | `TestUpgradeSeparatesReplicasThatShareAHost` | [test-nodes-die-with-their-thread](bugs/test-nodes-die-with-their-thread.md) |
| TW1 | fixed | `TestOnlyRowsThatASiteMayHoldBlockTheOtherSite` | [definite-results-block-both-sites](bugs/definite-results-block-both-sites.md) |
| TY2 | fixed | `TestOnlyRowsThatASiteMayHoldBlockTheOtherSite` | [definite-results-block-both-sites](bugs/definite-results-block-both-sites.md) |
| TY1 | fixed | None: its code is [deleted](minimum-version.md) | [old-nodes-end-the-admission-wait](bugs/old-nodes-end-the-admission-wait.md) |
| PF1 | fixed | `TestLateDeletionOfSharedFileCostsNoEnvelope`, `TestRepeatedDeletionOfRootIsRecordedUntilItExpires` | [late-deletion-of-shared-file](bugs/late-deletion-of-shared-file.md) |
| PF2 | fixed | `TestAttachOfASettingRecordsNoEndpointOfACopy` | [setting-attaches-a-copy](bugs/setting-attaches-a-copy.md) |
| PF3 | fixed | `TestRepeatOfAForwardedRowNamesTheSiteThatMayApplyIt` | [forwarded-row-repeats-without-strict](bugs/forwarded-row-repeats-without-strict.md) |
| PF4 | fixed | `TestBulkSendRepeatsASingleSiteUploadBehindOneLoadBalancer` | [upload-behind-load-balancer](bugs/upload-behind-load-balancer.md) |
| PF5 | fixed | `TestCursorSkipsTheRecoveredStepsOfTwoLostGroups` | [second-loss-repeats-steps](bugs/second-loss-repeats-steps.md) |
| PF6 | fixed | `TestFileThatOnlyAnAwaitedArchiveHasIsNotLost`, `TestSiteOnOldDisksThatIsInSyncBesideAnAwaitedArchiveHasAllFiles` | [awaited-archive-counts-as-loss](bugs/awaited-archive-counts-as-loss.md) |
| PF7 | fixed | `TestForwardedRowHasOneEnvelopeAfterAnElectionAtTheIsolatedSiteB` | [election-keeps-forwarded-create](bugs/election-keeps-forwarded-create.md) |
| PF8 | fixed | `TestWriteThatRepairHasOvertakenReportsANewFile` | [repair-overtakes-upload](bugs/repair-overtakes-upload.md) |
| PF9 | open | `TestSiteDeliversAcknowledgedCreatesBehindAnEnvelopeWithAnUndecidedPurge` | [undecided-purge-holds-back-creates](bugs/undecided-purge-holds-back-creates.md) |
| PF10 | fixed | `TestWitnessWithAnEarlierQueryExcludesNoGrant`, `TestWitnessWithAnEarlierQueryProvesNoCoverage` | [obsolete-witness-excludes-grant](bugs/obsolete-witness-excludes-grant.md) |
| PF11 | fixed | `TestStepThatADoubtfulTakeoverSkipsIsDeliveredOnce`, `TestVoidedStepIsSkippedOnlyIfTheCursorHasDeliveredIt` | [skipped-step-is-delivered-twice](bugs/skipped-step-is-delivered-twice.md) |
| PG1 | fixed | `TestCPUTimesOmitCoresOutsideTheAffinityMask` | [idle-cores-outside-the-affinity-mask](bugs/idle-cores-outside-the-affinity-mask.md) |
| PE1 | fixed | `TestPurgeOfForkGetsNoDisputedTime` | [resolved-purge-has-disputed-time](bugs/resolved-purge-has-disputed-time.md) |
| PE2 | fixed | `TestRecordFromTheFutureIsListedSinceItsTime` | [audit-record-from-the-future](bugs/audit-record-from-the-future.md) |
| PE3 | fixed | `TestRestartedNodeTakesTheLeadOfADisputeFromItsNeighbors`, `TestRestartedNodeDisputesTheTimeWhileANeighborHasMeasuredASuspension` | [restart-forgets-disputed-lead](bugs/restart-forgets-disputed-lead.md) |
| PE4 | fixed | `TestBackupGivesNoPurgeADisputedTime` | [backup-dates-purge-in-dispute](bugs/backup-dates-purge-in-dispute.md) |
| PE5 | fixed | `TestPolicyOnATenantIDIsListedAsInForce` | [alias-policy-listed-as-incomplete](bugs/alias-policy-listed-as-incomplete.md) |
| PE6 | fixed | `TestCopyThatAnyStepHasAttachedIsNewContentUnderAnInitialName`, `TestReplacedVersionOfALaterDocumentStaysReplacedUnderAnInitialName` | [signed-copy-keeps-original-current](bugs/signed-copy-keeps-original-current.md) |
| PE7 | fixed | `TestExpressCopyDefersTheStartOfRetention` | [express-copy-lacks-retention-start](bugs/express-copy-lacks-retention-start.md) |
| PC7 | fixed | `TestQuotaHoldsAfterARestartOfAWholeSite` | [site-restart-forgets-quotas](bugs/site-restart-forgets-quotas.md) |
| PC8 | fixed | `TestFenceInALinkCutIsRefusedWhileTheNodesOfTheOtherSiteAreSeparated` | [fence-beside-separated-nodes](bugs/fence-beside-separated-nodes.md) |
| PD1 | fixed | `TestInterimResponsesAreProgressOverHTTP2` | [large-files-silence-writes](bugs/large-files-silence-writes.md) |
| PD2 | fixed | `TestLongWaitOfAnyRequestIsNeverSilentFor4Seconds`, `TestSlowBodyGetsNoInterimResponse`, `TestLongUploadContinuesWhenItsClientHasGone` | [large-files-silence-writes](bugs/large-files-silence-writes.md) |
| PD3 | fixed | `TestLongWaitOfAnyRequestIsNeverSilentFor4Seconds` | [large-files-silence-writes](bugs/large-files-silence-writes.md) |
| PA1 | fixed | `TestFeedMarksOnlyTheSecondCreateOfAKeyAfterACut`, `TestFeedMustReportExactlyTheDuplicates` | [both-creates-are-duplicates](bugs/both-creates-are-duplicates.md) |
| PD4 | fixed | `TestHTTP2StreamIsNotResetWhileItsBodyArrives`, `TestHTTP2RefusalEndsIfTheClientStopsItsBody` | [early-refusal-over-http2](bugs/early-refusal-over-http2.md) |
| PD5 | fixed | `TestEventsLowerNoVersionOfASessionRead` | [feed-lowers-remembered-version](bugs/feed-lowers-remembered-version.md) |
| PH1 | open | `TestCreatesContinueWhileShardOfOtherSiteAwaitsDisks` | [leaderless-shard-blocks-creates](bugs/leaderless-shard-blocks-creates.md) |
| PH2 | fixed | `TestUndecidedPurgeAnswers410AfterDeclaration` | [undecided-purge-after-declaration](bugs/undecided-purge-after-declaration.md) |
| PH3 | fixed | `TestDrainMovesNoTrafficToSiteWithShardsInDoubt` | [drain-ignores-doubt](bugs/drain-ignores-doubt.md) |
| PH4 | fixed | `TestRestoreRepeatsRequestsForUnreachableHomeUntilRetryTimeout` | [restore-ignores-retry-timeout](bugs/restore-ignores-retry-timeout.md) |
| PH5 | fixed | `TestHoldsOfVersion6AreRestoredThroughNodesOfRelease03` | [restore-through-old-node-waits](bugs/restore-through-old-node-waits.md) |
| PH6 | fixed | `TestStopPublishesFinalCounterIfHistoryChangesDuringItsSave` | [stop-publishes-no-final-counter](bugs/stop-publishes-no-final-counter.md) |
| PC5 | fixed | `TestStepWaitsForAnOutsideRoundUnlessThePeerHasSentTheTime`, `TestSiteThatIsSuspendedAsTheWitnessFailsBackdatesNoStep` | [time-after-suspension](bugs/time-after-suspension.md) |
| PC1 | fixed | `TestColdStartWithAWrongSiteMeasuresNoSuspension`, `TestRandomClockFaultsOfOneLocationEndNoDeadline` | [carried-time-is-trusted](bugs/carried-time-is-trusted.md) |
| PC2 | fixed | `TestColdStartWithAWrongSiteMeasuresNoSuspension` | [carried-time-is-trusted](bugs/carried-time-is-trusted.md) |
| PC3 | fixed | `TestSlewedSiteDisputesDeadlinesAndTokensWithoutTheWitness` | [carried-time-is-trusted](bugs/carried-time-is-trusted.md) |
| PC4 | fixed | `TestResumedSiteTakesTheTimeOfRestartedPeers`, `TestRandomSuspensionOfOneSiteHidesNoDeadline` | [carried-time-is-trusted](bugs/carried-time-is-trusted.md) |
| PC6 | fixed | `TestOneClockOfTheOtherSiteConfirmsNoTime` | [carried-time-is-trusted](bugs/carried-time-is-trusted.md) |
| PC9 | fixed | `TestBackupTimeIsNotAheadOfAnyLocation`, `TestWriteDeadlineHasNotPassedAtANodeWhoseClockIsAhead` | [disputed-backup-time](bugs/disputed-backup-time.md) |
| PJ1 | fixed | `TestRandomClockFaultsOfOneLocationAndOneNodeEndNoDeadline` | [carried-time-is-trusted](bugs/carried-time-is-trusted.md) |
| PJ2 | fixed | `TestRandomClockFaultsOfOneLocationEndNoDeadline` | [carried-time-is-trusted](bugs/carried-time-is-trusted.md) |
| PB1 | fixed | `TestSiteWithoutLeadersDoesNotReportAnErasure` | [erasure-status-ahead-of-disks](bugs/erasure-status-ahead-of-disks.md) |
| PB2 | fixed | `TestShortRestartDoesNotRenewTheGracePeriodOfAPurgedFile` | [repair-renews-grace-period](bugs/repair-renews-grace-period.md) |
| PB3 | fixed | `TestCopyFromAReturnedNodeMakesItsReceiversRepeatTheirErasure` | [erasure-status-ahead-of-disks](bugs/erasure-status-ahead-of-disks.md) |
| PB4 | fixed | `TestSnapshotFromBeforeTheFirstPassMakesAPurgePendingAgain` | [erasure-status-ahead-of-disks](bugs/erasure-status-ahead-of-disks.md) |
| PB5 | fixed | `TestFrequentDiskReplacementsDoNotHoldBackTheErasureReport` | [erasure-status-ahead-of-disks](bugs/erasure-status-ahead-of-disks.md) |
| PB6 | fixed | `TestPromotionDuringAPurgeDoesNotReviveTheFile` | [fetch-revives-purged-file](bugs/fetch-revives-purged-file.md) |
| PB7 | fixed | `TestReadDuringAPurgeReportsNoLostFile` | [fetch-revives-purged-file](bugs/fetch-revives-purged-file.md) |
| PB8 | fixed | `TestFetchProvesAFileOnlyIfItStillExists` | [fetch-revives-purged-file](bugs/fetch-revives-purged-file.md) |
| PK1 | fixed | `TestDiskReplacementDoesNotRenewTheGracePeriodOfAPurgedFile`, `TestRepairedCopyKeepsItsGracePeriodOnlyIfItMayHideAnUpload` | [repair-renews-grace-period](bugs/repair-renews-grace-period.md) |
| PB9 | fixed | `TestMergeRestoresStepsWhoseFilesAreOnlyInTheArchive` | [merge-ignores-archive](bugs/merge-ignores-archive.md) |
| PD6 | fixed | `TestRepeatsOfAWriteSucceedHoweverLongItsFilesTakeToCheck` | [slow-files-are-never-signed](bugs/slow-files-are-never-signed.md) |
| PM1 | fixed | `TestFailedAnchorIsNotTrustedUntilItIsChecked` | [failed-stamp-is-overwritten](bugs/failed-stamp-is-overwritten.md) |
| PM2 | fixed | `TestDeleteDuringAnEarlierBatchOfAHandoffStaysInEffect` | [handoff-uses-old-proof](bugs/handoff-uses-old-proof.md) |
| PM3 | fixed | `TestSuspensionDoesNotEndTheGracePeriodOfTheCleanupTracker` | [cleanup-tracker-interruptions](bugs/cleanup-tracker-interruptions.md) |
| PM4 | fixed | `TestFrequentRestartsDoNotHoldBackTheErasureReport`, `TestResumedTrackerAwaitsTheStoreClockAndFurtherRounds` | [cleanup-tracker-interruptions](bugs/cleanup-tracker-interruptions.md) |
| PA2 | fixed | `TestResumedSiteCreatesNoKeyInDoubtUnderItsOldTakeover`, `TestTakeoverFreesNoKeyWhileThePeerRunsAgain`, `TestKeyInDoubtNeedsAnAnswerOfTheWitnessThatFollowsItsArrival`, `TestKeyInDoubtIsFreeOnlyIfTheAbsentGroupCannotHaveAcceptedIt` | [resumed-site-trusts-old-takeover](bugs/resumed-site-trusts-old-takeover.md) |
| PL1 | fixed | `TestRestoredSiteWithUncomparedDisksClaimsNoCompleteness`, `TestRestartWithUncomparedDisksNeedsNoOperator` | [uncompared-disks-are-confirmed](bugs/uncompared-disks-are-confirmed.md) |
| PN2 | fixed | `TestHTTP2DiscardsASteadyBodyButNoTrickle` | [early-refusal-over-http2](bugs/early-refusal-over-http2.md) |
| PN4 | fixed | `TestFeedMarksOnlyTheSecondCreateOfAKeyAfterACut` | [both-creates-are-duplicates](bugs/both-creates-are-duplicates.md) |
| PP1 | fixed | `TestScanOfRelease03IsRefusedAtVersion6` | [old-backup-program-drops-retention-start](bugs/old-backup-program-drops-retention-start.md) |
| PP2 | fixed | `TestNoRootIsDeletedWhileRelease03CanOpenTheRepository` | [old-backup-program-drops-retention-start](bugs/old-backup-program-drops-retention-start.md) |
| PP3 | fixed | `TestFeedHasMoreWhileAnExpressCopyIsAheadOfTheMirror` | [feed-end-in-a-catch-up](bugs/feed-end-in-a-catch-up.md) |
| PP4 | fixed | `TestImportIsComparedWithTheAgreedTime` | [import-judged-by-one-clock](bugs/import-judged-by-one-clock.md) |
| PP5 | fixed | `TestKeyInDoubtOfAnEarlierAttemptDoesNotShowThatARowIsAbsent` | [client-after-a-refused-attempt](bugs/client-after-a-refused-attempt.md) |
| PP6 | fixed | `TestUploadToTheOtherSiteObeysRetryAfter` | [client-after-a-refused-attempt](bugs/client-after-a-refused-attempt.md) |
| PP7 | fixed | `TestUploadStreamLeavesAStoppingNode`, `TestRefusalOverHTTP2LeavesTheStreamUnread` | [client-after-a-refused-attempt](bugs/client-after-a-refused-attempt.md) |
| PP8 | fixed | `TestFeedTextNamesTheDuplicate` | [small-gaps-around-the-feed](bugs/small-gaps-around-the-feed.md) |
| PP9 | fixed | `TestHAProxyPassesTheLongestCursorOfTheDefaultShardCount` | [small-gaps-around-the-feed](bugs/small-gaps-around-the-feed.md) |
| PP10 | fixed | none (docs only) | [small-gaps-around-the-feed](bugs/small-gaps-around-the-feed.md) |
| PP11 | fixed | `TestNodeThatStartsBelowVersion6FindsAQuotaWhoseNoticeItMissed` | [restarted-node-misses-quota-in-upgrade](bugs/restarted-node-misses-quota-in-upgrade.md) |
| PN3 | fixed | `TestRunStoresTombstoneOfPurgeThatADeclarationHasDecided` | [declared-purge-returns-from-backup](bugs/declared-purge-returns-from-backup.md) |
| PN1 | fixed | `TestComparisonIsCompleteBesideStoredCreateOfIsolatedSite` | [stored-create-keeps-runs-incomplete](bugs/stored-create-keeps-runs-incomplete.md) |
| PO1 | fixed | `TestQuotaHoldsAtARebuiltSite` | [site-rebuild-forgets-quotas](bugs/site-rebuild-forgets-quotas.md) |
| PO2 | fixed | `TestLatePlacementOfAnActiveRestrictionDoesNotOutlastItsRelease`, `TestLateRenewalKeepsHoldReleased` | [late-renewal-outlasts-release](bugs/late-renewal-outlasts-release.md) |
| PR3 | fixed | `TestOnePauseOfAnyLengthIsNoRepeatedDelay` | [pause-counts-as-saturation](bugs/pause-counts-as-saturation.md) |
| PO4 | fixed | `TestSignatureReadsASlowFileOnceAtEachSite` | [slow-files-are-never-signed](bugs/slow-files-are-never-signed.md) |
| PM5 | fixed | `TestCorruptCopiesAreBypassedAndRepaired` | [request-joins-outdated-fetch](bugs/request-joins-outdated-fetch.md) |
| PL2 | fixed | `TestOlderReplicaRestoresNoPrivateEnvelopeWhileAFormerVoterIsAwaited`, `TestOlderSourceIsMergedOnlyAfterAFormerVoterHasReturned` | [older-source-ends-hold](bugs/older-source-ends-hold.md) |
| PR1 | fixed | `TestRandomRestartsKeepAWitnessOutvoted` | [restart-forgets-outvoted-witness](bugs/restart-forgets-outvoted-witness.md) |
| PR2 | fixed | `TestRandomClockFaultDuringAnIsolationHidesNoDeadline` | [isolated-site-adopts-suspended-time](bugs/isolated-site-adopts-suspended-time.md) |
| PR4 | fixed | `TestRandomSlewOfOneNodeMovesNoAgreedTime`, `TestSiteWithMoreRunningClocksDoesNotSlewTheOtherSite` | [one-slewed-node-dates-steps](bugs/one-slewed-node-dates-steps.md) |
| PO3 | fixed | `TestOutsideRoundAlsoCatchesUpWithAQuorumOfTheSite`, `TestForwardedStepWaitsForTheClocksOfItsOwnSite`, `TestRandomSuspensionOfAMinorityOfEachSiteConfirmsNoTime` | [suspension-at-both-sites](bugs/suspension-at-both-sites.md) |
| PS1 | fixed | `TestForkWithAnArchivedBranchReportsNoLostFile` | [archived-branch-reported-lost](bugs/archived-branch-reported-lost.md) |
| PS2 | fixed | `TestRestoreOfTheFilesAloneMakesAPurgePendingAgain`, `TestOpenReportsARestoreFromBeforeAnErasureUntilOnRestoreSucceeds` | [erasure-status-after-restore-of-files](bugs/erasure-status-after-restore-of-files.md) |
| PS3 | fixed | `TestOldestPurgeTimeConfirmsNoErasureWhileAPurgeMayBeUnreported` | [erasure-status-after-restore-of-files](bugs/erasure-status-after-restore-of-files.md) |
| PS4 | fixed | `TestKillLeavesNoSearchTimeAheadOfTheStoreClock`, `TestRepairAfterAClockSetbackFollowsTheStoredSearch` | [search-time-ahead-of-store-clock](bugs/search-time-ahead-of-store-clock.md) |
| PS5 | fixed | `TestEvictionOfAPromotedCopyIsNoDeleteOfALateCopy` | [eviction-withdraws-erasure-watermark](bugs/eviction-withdraws-erasure-watermark.md) |
| PV1 | fixed | `TestCreateAtADelayedNodeOutlastsThePromotionOfItsFile`, `TestFetchOfSmallFileIsProgress` | [slow-node-fetch-timeout](bugs/slow-node-fetch-timeout.md) |
| PV2 | fixed | `TestFetchWithACanceledContextReturnsAnErrorForEachFile`, `TestAcceptedLossesAllowInSyncAfterArchiveAfterIsRaised` | [canceled-fetch-panics](bugs/canceled-fetch-panics.md) |
| PU5 | fixed | `TestSuspensionOfTwoNodesAndTheWitnessStopsNoStep`, `TestRunningClocksOfBothSitesCorrectASuspensionOfTwoNodesAndTheWitness`, `TestRandomSuspensionOfAMinorityOfAllMachinesStopsNoStep` | [suspension-of-two-nodes-and-the-witness](bugs/suspension-of-two-nodes-and-the-witness.md) |
| PU4 | fixed | `TestSuspensionOfThreeOfFiveNodesAndTheWitnessBackdatesNoStep`, `TestRandomFaultsAfterASuspensionWithTheWitnessBackdateNoStep`, `TestOutsideRoundOfARestartedSiteFindsTheProofOfItsSuspension` | [suspension-of-three-of-five-nodes-and-the-witness](bugs/suspension-of-three-of-five-nodes-and-the-witness.md) |
| PU1 | open | `TestRepeatsOfAForwardedSignatureReuseTheCheckOfItsStoredFiles`, `TestRepeatsOfACreateReuseTheCheckOfItsStoredFiles` | [named-slow-files-are-read-again](bugs/named-slow-files-are-read-again.md) |
| PU2 | fixed | `TestReadWaitsForSmallFilesBelowTheMinimumReadRate`, `TestReadWaitsForTheCheckOfManySmallFiles` | [slow-small-files-are-never-read](bugs/slow-small-files-are-never-read.md) |
| PU3 | fixed | `TestExpressCopyFollowsThePushOfLargeFiles` | [signature-waits-for-stalled-push](bugs/signature-waits-for-stalled-push.md) |
| PT1 | fixed | `TestKeyInDoubtNeedsAProbeOfThePeerWhileTheWitnessIsSilent` | [resumed-site-trusts-old-witness-silence](bugs/resumed-site-trusts-old-witness-silence.md) |
| PT2 | fixed | `TestLateRenewalKeepsHoldReleasedBesideAConcurrentPlacement`, `TestLateRenewalFailsAfterAReleaseThatOverlapsAnotherPlacement`, `TestLatePlacementDoesNotOutlastAReleaseWithAConcurrentChange` | [late-renewal-beside-another-hold](bugs/late-renewal-beside-another-hold.md) |
| PT3 | fixed | `TestFeedHasMoreOnlyForTheTenantOfAnExpressCopy` | [feed-of-idle-tenant-in-a-catch-up](bugs/feed-of-idle-tenant-in-a-catch-up.md) |
| PW1 | fixed | `TestForwardedSignatureThatRacesTheCleanupOfItsFileReportsNoLoss` | [single-failures-of-fetches](bugs/single-failures-of-fetches.md) |
| PW2 | fixed | `TestOlderFlightIsNoProofOfAbsence`, `TestFetchSucceedsIfItsRenewalOutlastsTheQueryTimeout` | [single-failures-of-fetches](bugs/single-failures-of-fetches.md) |
| QA1 | fixed | `TestNodeWithASpooledAuditRecordStartsInAnOutage` | [start-panics-with-spooled-record](bugs/start-panics-with-spooled-record.md) |
| QB2 | fixed | `TestFeedMarksNoCreateAsTheDuplicateOfARestoredTombstone` | [both-creates-are-duplicates](bugs/both-creates-are-duplicates.md) |
| QB3 | fixed | `TestNodeWithASpooledAuditRecordStartsInAnOutage` | [start-panics-with-spooled-record](bugs/start-panics-with-spooled-record.md) |
| QC1 | fixed | `TestNodeCommandWaitsForOnlyOneOfManySilentNodes` | [node-commands-fail-beside-silent-machine](bugs/node-commands-fail-beside-silent-machine.md) |
| QD1 | fixed | `TestShownCopyStaysACopyAfterARefreshOrAsEvidence` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QD2 | fixed | `TestShownCopyStaysACopyAfterARefreshOrAsEvidence` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QE1 | fixed | `TestMergeAddsNoStepWhoseBundlesAreDamagedAtBothSites`, `TestMergeTakesTheFilesOfADamagedBundleFromThePeerSite` | [archived-branch-reported-lost](bugs/archived-branch-reported-lost.md) |
| QE2 | open | `TestTwoDiskReplacementsDoNotRenewTheGracePeriodOfAPurgedFile` | [repair-renews-grace-period](bugs/repair-renews-grace-period.md) |
| QE3 | fixed | `TestCopyFromARestoredNodeThatIsThenWipedMakesAPurgePendingAgain` | [restored-node-before-poll](bugs/restored-node-before-poll.md) |
| QF1 | fixed | `TestPurgeAfterTheLastSearchOfAFetchStaysInEffect`, `TestRenewalAfterTheEndOfItsLeaseIsIgnored`, `TestNoNodeRulesOutADeletedFileBeforeTheWriteOfItsHandoff` | [late-proof-revives-file](bugs/late-proof-revives-file.md) |
| QH1 | fixed | `TestLatePlacementFailsAfterTheReleaseOfAnInactiveHold` | [release-of-absent-hold-stores-nothing](bugs/release-of-absent-hold-stores-nothing.md) |
| QH2 | fixed | `TestOneOfTwoSignersOfShownCopiesWins`, `TestShownCopyIsStaleOnceItsDocumentHasChanged` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QH3 | fixed | `TestStrictRepeatAfterALostResponseWaitsOnlyForForwardedRows` | [lost-response-hides-forwarded-row](bugs/lost-response-hides-forwarded-row.md) |
| QR1 | fixed | `TestWitnessWithAnEarlierQueryExcludesNoGrant` | [seeded-group-trusts-replaced-witness](bugs/seeded-group-trusts-replaced-witness.md) |
| QR2 | fixed | `TestFirstOfTwoLiveWitnessesAllowsASeededGroupNoTakeover` | [seeded-group-trusts-replaced-witness](bugs/seeded-group-trusts-replaced-witness.md) |
| QC2 | fixed | `TestRequestsWaitForSilentNodesConcurrentlyAndOnce` | [backup-stalls-beside-silent-site](bugs/backup-stalls-beside-silent-site.md) |
| QC3 | fixed | `TestCallAnyNodeWaitsForSilentNodesConcurrently` | [status-waits-for-silent-site](bugs/status-waits-for-silent-site.md) |
| QC4 | open | `TestGivenUpNodeLeavesAMoveThatAwaitsAnotherFailedNode` | [confirmed-decommission-waits-for-second-node](bugs/confirmed-decommission-waits-for-second-node.md) |
| QD3 | fixed | `TestNodeCommandWaitsForOnlyOneOfManySilentNodes` | [node-commands-fail-beside-silent-machine](bugs/node-commands-fail-beside-silent-machine.md) |
| QG1 | fixed | `TestResumedTrackerWaitsForOneCurrentGracePeriodAtMost` | [cleanup-tracker-interruptions](bugs/cleanup-tracker-interruptions.md) |
| QG2 | fixed | `TestResumedTrackerWaitsForOneCurrentGracePeriodAtMost` | [cleanup-tracker-interruptions](bugs/cleanup-tracker-interruptions.md) |
| QI1 | fixed | `TestShownCopyStaysACopyAfterARefreshOrAsEvidence` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QI2 | fixed | `TestShownCopyStaysACopyAfterARefreshOrAsEvidence` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QL1 | fixed | `TestLatePlacementDoesNotOutlastTheRepeatOfAnInterruptedShortening` | [repeated-shortening-keeps-revision](bugs/repeated-shortening-keeps-revision.md) |
| QT1 | fixed | `TestSlewDuringASuspensionOfOneNodeIsNoLead` | [slew-during-a-suspension](bugs/slew-during-a-suspension.md) |
| QX1 | open | `TestStepThatASecondDoubtfulTakeoverSkipsIsDeliveredOnce` | [skipped-step-is-delivered-twice](bugs/skipped-step-is-delivered-twice.md) |
| QI3 | open | `TestCreateOverHTTP10IsNotSilentDuringThePromotionOfItsFile` | [slow-node-fetch-timeout](bugs/slow-node-fetch-timeout.md) |
| QP1 | fixed | `TestInconsistentRecordsStopANodeOnlyOnce` | [older-source-ends-hold](bugs/older-source-ends-hold.md) |
| QJ1 | open | `TestSurvivingSiteAppendsStepsAfterItsSuspendedClocksAreSlewed` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QJ2 | fixed | `TestSilentMajorityDoesNotRaiseTheTimeAboveAllWallClocks` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QJ3 | open | `TestSlewOfOneSiteAfterASuspensionOfTheWitnessStopsNoStep` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QJ4 | fixed | `TestRestartedNodeDoesNotTakeTheSlewedTimeOfTheOtherSite` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QJ5 | fixed | `TestRollingRestartAfterASlewOfAnIsolatedSiteExpiresNoEnvelopeEarly`, `TestRandomSlewsCutsAndRollingRestartsAfterSuspensionsExpireNoEnvelopeEarly` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QM1 | fixed | `TestRefreshOfAShownCopyChangesNoVersionOfTheDocument` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QM2 | fixed | `TestRefreshOfAShownCopyChangesNoVersionOfTheDocument` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QM3 | open | `TestSuccessorOfAStaleCopyDropsNoSignature` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QM4 | fixed | `TestRefreshOfAShownCopyChangesNoVersionOfTheDocument` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QM5 | fixed | `TestSignersOfACopyAndOfTheOriginalConflictUnderANewName` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QM6 | fixed | `TestRefreshOfAShownCopyChangesNoVersionOfTheDocument` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QN1 | fixed | `TestLostRangeSkipsNoStepWhosePositionWasPassedAfterItsVoiding` | [skipped-step-is-delivered-twice](bugs/skipped-step-is-delivered-twice.md) |
| QO1 | fixed | `TestEnvelopeOfAReplicaWithoutAHeaderMayBePrivate` | [older-source-ends-hold](bugs/older-source-ends-hold.md) |
| QY1 | fixed | `TestSlewedLeadsDoNotRaiseATimeThatIsConfirmedAtTheTolerance` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QY2 | fixed | `TestSiteThatStoppedClocksHaveOutvotedStillBoundsTheEarliestTime` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QY3 | fixed | `TestDecommissionedNodeDoesNotCountTowardTheRunningMajority` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QY4 | open | `TestSlewedSiteThatAgreesWithASuspendedWitnessExpiresNoEnvelopeEarly` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
| QK1 | fixed | `TestCreateThatPinsUnprovenCopiesDoesNotFollowA404` | [late-proof-revives-file](bugs/late-proof-revives-file.md) |
| QM7 | fixed | `TestRunScansSiteThatTimedOutInPreviousRun` | [backup-skips-returned-site](bugs/backup-skips-returned-site.md) |
| QZ1 | fixed | `TestViewCanUndoTheChangeOfALaterDocument` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QZ2 | fixed | `TestSignedCopyReplacesTheVersionThatItsViewHasReplaced` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QZ3 | open | `TestRefreshOfACopyDoesNotReplaceADocumentThatAViewHasAdded` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QZ4 | fixed | `TestLostRangeSkipsNoStepWhosePositionWasPassedAfterItsVoiding` | [skipped-step-is-delivered-twice](bugs/skipped-step-is-delivered-twice.md) |
| QZ5 | open | `TestRefreshOfACopyRevivesNoVersionOfADocumentThatAViewHasAdded` | [signers-replace-own-shown-copies](bugs/signers-replace-own-shown-copies.md) |
| QZ6 | open | `TestSiteAppendsStepsInACutAfterASuspensionOfTwoNodesAndTheWitness` | [drift-of-a-suspension-proof](bugs/drift-of-a-suspension-proof.md) |
