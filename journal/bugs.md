# Bugs

One row per id, open ones first. A bug counts as open while any part of it is. K and N ids are bugs of `05315de`, U ids those of the unreleased recovery code, and T ids
gaps in the checks. CI ids were found by the test suite. Each other prefix stands for one [tester](independent-tests.md) or one piece of work,
which the entry names. CC1 and SF1 are one bug, found twice. K22 and K41 are no bugs: a missing feature and a rate. TP3 is the [cost](bug-recover-replaces-replica-at-version-1.md) of the fix of TK2.

| Id | State | Tests | Entry |
| --- | --- | --- | --- |
| K15 | open | `TestReferencedFileWithoutACopyIsUnavailable`, `TestSealVerifiesTheBytesOfEveryFile`, `TestCheckReadsALargeFileAgain`, `TestRequestBeyondItsBudgetFindsRecentDamage`, `TestSignatureVerifiesTheFilesAtBothSites` | [damaged-file-answers](bug-damaged-file-answers.md) |
| K34 | open | `TestEnvelopeIsAnsweredAfterOutageInterruptsItsPurge`, `TestPurgeCompletesDuringRecordCatchUp`, `TestEnvelopeIsAnsweredAfterOutageFollowsTheAppendOfItsPurge` | [purge-in-flight-at-outage](bug-purge-in-flight-at-outage.md), [purge-waits-for-backlog](bug-purge-waits-for-backlog.md) |
| K36 | open | `TestTwoFullNodesFailNoWriteAtTheOtherSite`, `TestFullSiteFencesItselfAlthoughThePeerHasOneFullNode`, `TestTwoFullNodesStopNoCreateWithoutTheWitness` | [records-ignore-reserve](bug-records-ignore-reserve.md) |
| K37 | open | `TestVerdictNeedsOnlyMostOfPeerSiteToFail`, `TestWaitInSocketCountsTowardsRequestTimeout`, `TestSchedulingDelayAtRequestTimeoutCausesNoLongSilence` | [late-verdict](bug-late-verdict.md) |
| K38 | open | `TestGracefulStopLeavesNoForwardedWriteAmbiguous`, `TestSnapshotsDuringSlowFlushDoNotBlockOtherWrites`, `TestSaturatedCoreCausesNoLossOfQuorumOrPeer` | [stop-leaves-writes-ambiguous](bug-stop-leaves-writes-ambiguous.md), [snapshots-block-writes](bug-snapshots-block-writes.md) |
| K45 | open | `TestNodeThatMissedADeleteDoesNotServeTheFile`, `TestRevivedFileCountsAsDeletedUntilItIsUploadedAgain`, `TestRevivedFileCountsAsDeletedAfterARestart`, `TestPurgedFileStaysUnknownAfterTheDeletingNodesRestart`, `TestRevivedFileCountsAsDeletedIfADeletingNodeHasLostItsDisk` | [missed-delete](bug-missed-delete.md) |
| U4 | open | `TestUnacknowledgedStepOfARestartedSiteForksNothing`, `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer`, `TestLeasesDoNotSurviveASuspensionOfAllClocks`, `TestAnswerWaitsForAProbeThatFollowsItsRequest`, `TestRestartBesideAStalledNodeOfThreeGivesNoSingleSiteAnswer`, `TestUnacknowledgedStepForksNothingAfterAPowerLoss` | [return-stalls-signing](bug-return-stalls-signing.md), [needless-fork](bug-needless-fork.md), [false-cold-start](bug-false-cold-start.md), [all-clocks-stopped](bug-all-clocks-stopped.md) |
| LE2 | open | `TestSiteThatWasTakenOverDuringASuspensionBackdatesNoStep`, `TestSiteThatResumesWithoutTheWitnessBackdatesNoStep`, `TestResumedSiteAcceptsNothingThatExpiredDuringItsSuspension`, `TestTwoRunningClocksCorrectASuspension`, `TestOneRunningClockOnlyDisputesTheTime`, `TestSiteThatWasSuspendedWithTheWitnessStopsBackdatingSteps`, `TestResumedSiteRefusesATokenThatExpiredLateInALongSuspension` | [time-after-suspension](bug-time-after-suspension.md) |
| DR2 | open | `TestNodeThatIsRestoredWithItsMemoryStopsAndRestartsAsBehind`, `TestNodeThatIsRestoredWithItsMemoryStopsAfterItsCounterHasCaughtUp`, `TestNodeThatIsRestoredWithItsMemoryIsNotCurrentBeforeAnObserverAnswers` | [restore-without-evidence](bug-restore-without-evidence.md) |
| DM2 | open | `TestBallotOnAnOldMapRevivesNoCanceledDecommission`, `TestRestoreRevivesNoCanceledDecommission`, `TestMapThatMayBeAnOldCopyGivesUpNoFiles`, `TestColdStartOnAnOldMapRevivesNoCanceledDecommission` | [restore-revives-decommission](bug-restore-revives-decommission.md) |
| HT3 | open | `TestHoldForAMergeThatAppendedNothingEndsBeforeTheBacklog` | [uncommitted-tail-is-merged](bug-uncommitted-tail-is-merged.md) |
| DF1 | open | `TestDifferenceThatIsAlreadyOwedCountsOnce` | [owed-file-counts-twice](bug-owed-file-counts-twice.md) |
| TE2 | open | `TestRevivedFileCountsAsDeletedAfterAMoveToTwoNewReplicas`, `TestHandoffPassesTheTombstoneToAReplicaThatDidNotDeleteTheFile`, `TestRevivedFileCountsAsDeletedIfADeletingNodeHasLostItsDisk` | [move-drops-tombstones](bug-move-drops-tombstones.md), [missed-delete](bug-missed-delete.md) |
| EA1 | open | `TestComparisonCountsANodeThatLostItsStoreWithoutAMarker`, `TestDecommissionWaitsIfBootstrapMarkersAreInstalledOnEmptiedNodes`, `TestWipedNodeWithABootstrapMarkerRecordsItsStoreLoss` | [store-loss-without-a-sign](bug-store-loss-without-a-sign.md) |
| EE3 | open | `TestDiskThatIsCheckedBeforeAnyComparisonIsProvenLater` | [refuting-voter-is-not-counted](bug-refuting-voter-is-not-counted.md) |
| EE4 | open | `TestPartialGrantCoversACreateThatPrecedesAnEnvelopeWithASkippedStep` | [kept-create-behind-backlog](bug-kept-create-behind-backlog.md) |
| EE7 | open | `TestRetirementCoversKeysThatAnEarlierReleaseReplaced` | [retired-key-returns](bug-retired-key-returns.md) |
| EE8 | open | `TestRestoredSiteAndOperatorDirectoryReissueNoInvitedName` | [invited-name-reissued](bug-invited-name-reissued.md) |
| HU1 | open | `TestForwardedMergeOmitsTheCommonSteps`, `TestForwardedMergeSendsManyMissingStepsInPieces` | [merge-sends-whole-chain](bug-merge-sends-whole-chain.md) |
| OU3 | open | `TestDiskWithoutHistoryIsBehindUnlessItsSiteMapIsNewer`, `TestSuccessorDiskIsNotBehindAnAnchorOfAnEarlierRelease` | [upgrade-after-going-back](bug-upgrade-after-going-back.md) |
| AV3 | open | `TestCreateWhoseClientLeftDuringAPauseIsNotApplied`, `TestCreateInProgressAtAPausedSiteMakesOneEnvelopeInACut`, `TestResumedSiteAbandonsAppendedCreateAndAcceptsNewKeys`, `TestCreatesInFlightAtACutSucceedWhateverTheWitnessDoes`, `TestCreateAtASitePausedAsItDetachesMakesOneEnvelope` | [paused-site-keeps-create](bug-paused-site-keeps-create.md) |
| TK1 | open | `TestChangeOfPermissionsIsNoRestore` | [chmod-looks-like-restore](bug-chmod-looks-like-restore.md) |
| TM2 | open | `TestDeclarationRestoresNoConflictingStepOfAnIntactGroup`, `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss`, `TestPeerLossWithoutADeclarationDoesNotConcernTheSurvivorsTail` | [declaration-restores-own-tail](bug-declaration-restores-own-tail.md) |
| TR2 | open | `TestCreateAtASitePausedAsItDetachesMakesOneEnvelope` | [close-alert-hides-request-age](bug-close-alert-hides-request-age.md) |
| TS3 | open | `TestLastNodeOfAnUpgradeIsSafeToStopBesideTwoOldDisks` | [safe-to-stop-blocks-the-upgrade](bug-safe-to-stop-blocks-the-upgrade.md) |
| TW3 | open | `TestRowIsAcceptedInACutThatDropsTheDenialReply` | [cut-drops-denial-reply](bug-cut-drops-denial-reply.md) |
| TW2 | open | `TestCutDuringAResumedBulkSendDoesNotBlockTheOtherSite` | [definite-results-block-both-sites](bug-definite-results-block-both-sites.md) |
| TX1 | open | `TestDecommissionFinishesAfterANewNodeWasKilledAtItsRegistration` | [new-node-killed-at-registration](bug-new-node-killed-at-registration.md) |
| U3 | not fixable | `TestStrayHolderIsKnownToANodeThatStartsAfterItsFailure`, `TestMutationViolatesAnInvariant`, `TestDamagedReplicaOfALaterTermIsMergedWithAnIntactOne`, `TestLoneSiteRestoredWithoutAnchorsSealsNothingTwice`, `TestIsolatedSiteReplacedWithoutAnchorsMakesNoSecondEnvelope`, `TestRecoveryWithoutUnmountedDisksSealsNothingTwice`, `TestLoneSiteRestoredWholeSealsNothingTwice`, `TestIsolatedSiteRestoredWholeSealsNoPrivateEnvelopeTwice`, `TestSiteThatWasInSyncResumesAfterAPowerLoss`, `TestRecoveryWithoutUnmountedDisksReportsTheLossAndKeepsBothSeals`, `TestFinalStepsOfADamagedSourcePrecedeAllOtherSteps`, `TestOldDiskWaitsForTheLateVoter`, `TestLoneSiteWaitsForTheOperatorAfterAPowerLoss`, `TestCopyFromBeforeTheUpgradeFormsNoMajorityWithALaggingNode` | [old-copies-vote-at-version-1](bug-old-copies-vote-at-version-1.md), [stray-file-404](bug-stray-file-404.md), [damaged-replica-merged-last](bug-damaged-replica-merged-last.md), [restore-without-evidence](bug-restore-without-evidence.md), [behind-disk-serves-at-version-1](bug-behind-disk-serves-at-version-1.md) |
| FN1 | not fixable | `TestLoggedWithdrawalBeforeAGrantBarsAnOlderDisk`, `TestLoggedGrantProvesAnEarlierWithdrawalCommitted`, `TestDestroyedWithdrawalLeavesTheStateOfAnAcknowledgedCreate`, `TestCreateWhoseWithdrawalWasDestroyedIsNotRestored` | [withdrawn-create-after-site-loss](bug-withdrawn-create-after-site-loss.md) |
| K43 | not fixable | `TestCommands`, `TestSiteThatMissedRemovalRefusesRemovedNode`, `TestFencedSiteRefusesRemovedNode`, `TestDecommissionNamesProcessesThatMissedRemoval` | [verify-without-keys](bug-verify-without-keys.md), [removed-node-certificate](bug-removed-node-certificate.md) |
| EE5 | not fixable | `TestLinkThatDropsMostPacketsGivesNoVerdict` | [lossy-link-gives-verdict](bug-lossy-link-gives-verdict.md) |
| TN3 | not fixable | `TestCreateAtASitePausedAsItDetachesMakesOneEnvelope` | [paused-site-keeps-create](bug-paused-site-keeps-create.md) |
| U5 | not reproducible | `TestReportNamesSlowRequestsThatNoFaultExplains`, `TestSlowRequestHasItsConnectDurationAndAnswerID` | [shortfalls-of-unreleased-work](bug-shortfalls-of-unreleased-work.md) |
| CI5 | not reproducible | `TestLostFilesOfASiteThatStartedEmptyNeedItsDeclaration` | [declaration-hang-after-empty-start](bug-declaration-hang-after-empty-start.md) |
| EE6 | not reproducible |  | [reboot-after-graceful-stop](bug-reboot-after-graceful-stop.md) |
| TC2 | fixed | `TestUnansweredCreateIsRepeatedWhileTakeoverIsBehindBacklog`, `TestAbandonedCreateIsRepeatedAtEitherSiteDuringCatchUp`, `TestDestroyedSiteRevivesNoAbandonedCreateThatItHasReplaced` | [repeat-waits-for-catch-up](bug-repeat-waits-for-catch-up.md) |
| HT5 | fixed | `TestBulkKeyAcceptsNoSecondBodyAfterATakeover`, `TestBulkSendCannotOmitAFirstRowThatBothSitesLack`, `TestIsolatedSiteCannotOmitAMissingFirstRow`, `TestBulkSendWithoutItsFirstRowWaitsAfterATakeover` | [bulk-key-without-first-row](bug-bulk-key-without-first-row.md) |
| TF3 | fixed | `TestRebuiltSiteDoesNotWaitForRemovedNodesThatHeldNoFiles` | [sites-vouch-for-each-other](bug-sites-vouch-for-each-other.md) |
| TF1 | fixed | `TestConfirmedLossAtOneSiteDoesNotGiveUpTheStoppedNodesOfTheOther`, `TestPeerSiteReplacesAbsentNodesOnlyIfItKeptItsFilesSinceTheyFailed`, `TestOneAbsentNodeIsNotReplacedIfASecondMayHaveLostCopies`, `TestAbsentStrayHolderIsRemovedOnlyAfterAConfirmation` | [sites-vouch-for-each-other](bug-sites-vouch-for-each-other.md) |
| T3 | fixed | `TestEachCheckFindsItsPlantedBugs`, `TestShortStallExcusesNoLateSingleSiteAnswer`, `TestStallExcusesSingleSiteAnswersThatBeginSoonAfterIt`, `TestOutageExcusesNoSingleSiteAnswerAfterItsProvenEnd` | [two-site-repeat-after-wipe](bug-two-site-repeat-after-wipe.md), [wide-excuses](bug-wide-excuses.md) |
| T4 | fixed | `TestNodeWithHungDiskStops`, `TestOneFullNodeStopsNeitherItselfNorAShard`, `TestPartitionInsideSiteStopsOnlyTheMinority`, `TestOnlyCutsAffectTrafficInsideSite`, `TestPowerOffMakesLoneSiteWaitForTheOperator`, `TestDestroySiteLosesOnlySingleSiteWrites`, `TestWorkloadReusesBulkKeys` | [faults-without-tests](bug-faults-without-tests.md) |
| RT1 | fixed | `TestOverloadedLinkWithPacketLossGivesNoVerdict`, `TestRepliesOnDataConnectionPreventVerdictUnlessFencedSiteWouldSendThem`, `TestSilentConnectionsAreResetOnlyWithoutOtherTraffic` | [lossy-link-gives-verdict](bug-lossy-link-gives-verdict.md) |
| CI17 | fixed | `TestDecommissionEndsIfCleanupDeletesTheHandedOffFiles`, `TestHandoffEndsIfCleanupDeletesEachNewCopy`, `TestDecommissionEndsIfACleanupRoundOverlapsEachEvidenceQuery` | [decommission-without-roles-waits](bug-decommission-without-roles-waits.md) |
| K27 | fixed | `TestSiteStatusCountsNodeThatStallsBriefly`, `TestUnresponsiveNodeIsUpButNotKnownToBeCurrent` | [misleading-status](bug-misleading-status.md) |
| K35 | fixed | `TestWitnessThatStartsDuringCutGrants`, `TestReturnedSiteSignsItsEnvelopeInCutDuringCatchUp` | [witness-start-during-cut](bug-witness-start-during-cut.md), [cut-during-catch-up](bug-cut-during-catch-up.md) |
| N8 | fixed | `TestAbandonedFenceDoesNotApplyLater`, `TestExpiredCommandChangesNoMap`, `TestAbandonedFenceWithoutDeadlineDoesNotApplyLater`, `TestCommandOfDisconnectedSenderIsNotApplied`, `TestCommandOnResetStreamIsNotApplied`, `TestCommandThatWaitedInSocketIsNotApplied` | [abandoned-command-applies](bug-abandoned-command-applies.md) |
| N48 | fixed | `TestSimultaneousLargeUploadsDoNotTimeOut`, `TestLargeUploadCompletesOnSlowLink`, `TestRepeatedUploadUsesTheTransferOfAnEarlierAttempt` | [upload-on-slow-link](bug-upload-on-slow-link.md) |
| N52 | fixed | `TestOpenEnvelopeIsSignedDuringCatchUpWithoutWitness` | [catch-up-without-witness](bug-catch-up-without-witness.md) |
| FE4 | fixed | `TestProposedCommandDoesNotCommitAfterItsDeadline`, `TestDrainThatGot503DoesNotApplyWhenTheQuorumReturns`, `TestQuorumLossDuringCommandIsReportedAsUnknownOutcome` | [command-commits-after-deadline](bug-command-commits-after-deadline.md) |
| FE5 | fixed | `TestLateCommitOfAnEarlierResumeDoesNotEndAPendingFence`, `TestResumeThatGot503DoesNotEndALaterFence`, `TestFenceAtNodeWithObsoleteMapOutlastsEarlierResume` | [pending-fence-ends-by-itself](bug-pending-fence-ends-by-itself.md) |
| FE6 | fixed | `TestDrainReportsAWitnessThatHasJustFailed`, `TestSiteDrainDoesNotTrustItsFirstStatus` | [drain-miscounts-witness-routes](bug-drain-miscounts-witness-routes.md) |
| K1 | fixed | `TestUnmountedDisksLoseNothing` | [start-on-empty-disks](bug-start-on-empty-disks.md) |
| K2 | fixed | `TestLastReplicaSurvivesTwoWipedDisks` | [last-replica-deleted](bug-last-replica-deleted.md) |
| K3 | fixed | `TestDamagedDiskDoesNotOutvoteIntactOne` | [damaged-log-votes](bug-damaged-log-votes.md) |
| K4 | fixed | `TestOldDiskWaitsForTheLateVoter` | [old-disks-vote](bug-old-disks-vote.md) |
| K5 | fixed | `TestLogsDeletedUnderAllRunningNodesLoseNothing` | [unlinked-logs](bug-unlinked-logs.md) |
| K6 | fixed | `TestRestoredWitnessGrantsNothingToOneSite` | [restored-witness](bug-restored-witness.md) |
| K7 | fixed | `TestExpressCopyDoesNotReplaceFinalSteps` | [halt-after-fork](bug-halt-after-fork.md) |
| K8 | fixed | `TestSecondSiteIsNotFencedWithoutAVerdict`, `TestOnlyOneSiteCanBeFenced`, `TestRunningSiteCannotBeDeclaredDestroyed` | [both-sites-fenced](bug-both-sites-fenced.md) |
| K9 | fixed | `TestSiteThatLosesHalfItsDisksFetchesTheirFiles`, `TestMoveWithoutTwoFailedNodesVoidsACertificate` | [in-sync-without-files](bug-in-sync-without-files.md) |
| K10 | fixed | `TestTransientReadErrorLosesNothing` | [read-error-deletes-copies](bug-read-error-deletes-copies.md) |
| K11 | fixed | `TestPinCountsOnlyIntactCopies`, `TestScrubBypassesThePageCache` | [pin-trusts-index](bug-pin-trusts-index.md) |
| K12 | fixed | `TestDecommissionWaitsForTheNodeWithTheOnlyCopies`, `TestMoveSkipsAFailedNodeOnlyIfNoOtherMemberHasLostCopies` | [move-skips-last-copy](bug-move-skips-last-copy.md) |
| K13 | fixed | `TestReinstalledNodesOfAGrownSiteStartNoSecondSite`, `TestReinstalledNodesOfASiteThatGrewInIsolationStartNoSecondSite` | [second-site](bug-second-site.md) |
| K14 | fixed | `TestStallOfSiteThatWitnessHearsGivesNoVerdict` | [short-stall-gives-single-site](bug-short-stall-gives-single-site.md) |
| K16 | fixed | `TestDetachedSiteAsksForAKeyDespiteItsLease`, `TestSeedsSatisfyAllChecks` | [simultaneous-creates](bug-simultaneous-creates.md) |
| K17 | fixed | `TestSiteThatDiesAndRestartsInACutMakesNoDuplicates`, `TestBulkSendStopsWhenItsSiteLosesTheOther`, `TestRepeatedBulkSendRequestsOnlyRowsWithoutAResult`, `TestCreateReportsAnUnknownAttemptToTheOtherSite` | [bulk-failover-duplicates](bug-bulk-failover-duplicates.md) |
| K18 | fixed | `TestWrongWallClockChangesNoStepTimeAndNoExpiry`, `TestLeasesDoNotSurviveSuspension` | [wrong-clock](bug-wrong-clock.md) |
| K19 | fixed | `TestProgramWithAnotherRuleServesNoOtherSeal` | [replicas-diverge](bug-replicas-diverge.md) |
| K20 | fixed | `TestFeedDeliversAPurgeOnlyOnceBothSitesHaveIt`, `TestFeedCursorFromBeforeARestoreIsRefused` | [feed-announces-lost-purge](bug-feed-announces-lost-purge.md) |
| K21 | fixed | `TestInputIsStoredAsGivenOrRefused` | [input-silently-altered](bug-input-silently-altered.md) |
| K23 | fixed | `TestRepeatIsTwoSiteOnlyWhileThePeerHasTheStep` | [two-site-repeat-after-wipe](bug-two-site-repeat-after-wipe.md) |
| K24 | fixed | `TestFileOfARejectedRequestCountsAsOwed` | [rejected-file-not-owed](bug-rejected-file-not-owed.md) |
| K26 | fixed | `TestWritesThatFencedSiteDroppedEndWithTheFence` | [false-congestion](bug-false-congestion.md) |
| K28 | fixed | `TestLostFileBlocksNoLog`, `TestFileThatCannotCrossDelaysOnlyItsEnvelope` | [owed-file-blocks-shard](bug-owed-file-blocks-shard.md) |
| K29 | fixed | `TestCreatesInFlightAtCutNeedNoWitness`, `TestIsolatedSiteThatClientsReachMakesNoDuplicates` | [creates-in-flight-at-a-cut](bug-creates-in-flight-at-a-cut.md) |
| K30 | fixed | `TestBothSitesSignDuringRecordCatchUp` | [resync-before-backlog](bug-resync-before-backlog.md) |
| K31 | fixed | `TestDegradedNodeHandsOverAndReturns` | [node-without-route](bug-node-without-route.md) |
| K32 | fixed | `TestStalledDownloadsLeaveRoomForOthers` | [slow-clients-exhaust-node](bug-slow-clients-exhaust-node.md) |
| K33 | fixed | `TestBulkSendLimitsTheExpandedSharedMembers` | [bulk-send-amplification](bug-bulk-send-amplification.md) |
| K39 | fixed | `TestDestroyedSiteIsRebuiltWithoutOneMachine` | [bootstrap-needs-every-machine](bug-bootstrap-needs-every-machine.md) |
| K40 | fixed | `TestNodeWithoutTheSealKeyKeepsRunning` | [missing-seal-key-panics](bug-missing-seal-key-panics.md) |
| K42 | fixed | `TestReadOnlyTokenChangesNothing` | [monitoring-token-can-fence](bug-monitoring-token-can-fence.md) |
| K44 | fixed | `TestRevocationFailsUntilBothSitesHaveIt`, `TestProxyCannotReadSealKey` | [revocation-misses-a-site](bug-revocation-misses-a-site.md) |
| K46 | fixed | `TestRepeatedUploadThatFindsDamageRevokesAuthority`, `TestLostCopyIsNeverReportedAbsent` | [false-404-with-authority](bug-false-404-with-authority.md) |
| K47 | fixed | `TestStartingNodeWaitsForRevocations` | [start-without-revocations](bug-start-without-revocations.md) |
| K48 | fixed | `TestNewDirectoryAndItsAncestorsSurviveAPowerLoss` | [directory-not-synced](bug-directory-not-synced.md) |
| K49 | fixed | `TestCommands` | [bulk-send-silently-sends-nothing](bug-bulk-send-silently-sends-nothing.md) |
| N1 | fixed | `TestDecommissionWaitsForTheNodeWithTheOnlyCopies`, `TestFailedNodesBlockTheEndOfAMoveUntilEachIsGivenUp`, `TestFailedNodesAreRemovedOnlyAfterThePeerSiteHasSuppliedTheirFiles`, `TestConfirmedDataLossEndsTheDecommissionOfADeadNode` | [decommission-drops-files](bug-decommission-drops-files.md) |
| N2 | fixed | `TestFencedSiteKeepsItsFindings` | [fenced-site-hides-findings](bug-fenced-site-hides-findings.md) |
| N3 | fixed | `TestSubstitutesPassOnTheUploadTime`, `TestMoveTakesTheUploadTimesOfALeavingNode` | [upload-time-on-substitutes](bug-upload-time-on-substitutes.md) |
| N4 | fixed | `TestFencedLeaderOrdersNoStep`, `TestStepInFlightAtAFenceGetsNoReceipt` | [fenced-site-acknowledges-rows](bug-fenced-site-acknowledges-rows.md) |
| N5 | fixed | `TestFenceNamesTheNodesThatMayStillAcknowledge` | [fence-misses-node](bug-fence-misses-node.md) |
| N6 | fixed | `TestSiteDrainWaitsForEveryCondition` | [drain-ignores-witness](bug-drain-ignores-witness.md) |
| N7 | fixed | `TestStopIsSafeOnlyWithTwoOtherCurrentCopies` | [safe-to-stop-ignores-dead-members](bug-safe-to-stop-ignores-dead-members.md) |
| N9 | fixed | `TestDeclarationReportsStepsWhoseFilesAreLost` | [declaration-hides-lost-steps](bug-declaration-hides-lost-steps.md) |
| N10 | fixed | `TestDeclarationReportsOnlyWhatEveryShardHasDone` | [partial-declaration](bug-partial-declaration.md) |
| N11 | fixed | `TestAmbiguousZIPFilesFail` | [forged-export-verifies](bug-forged-export-verifies.md) |
| N12 | fixed | `TestKeyChangesReachFencedSite`, `TestSurvivorThatMissedRotationIsAdministered` | [site-misses-key-rotation](bug-site-misses-key-rotation.md) |
| N13 | fixed | `TestOnlySealKeysWaitForAHungWrite` | [hung-disk-delays-revocation](bug-hung-disk-delays-revocation.md) |
| N14 | fixed | `TestRepeatAtTheOtherSiteWaitsInACut` | [forwarded-rows-adopted](bug-forwarded-rows-adopted.md) |
| N15 | fixed | `TestFenceMakesNoDuplicates`, `TestCommands` | [bulk-repeat-sends-again](bug-bulk-repeat-sends-again.md) |
| N16 | fixed | `TestFeedEndSkipsOnlyFinalSteps` | [now-skips-tentative-step](bug-now-skips-tentative-step.md) |
| N17 | fixed | `TestPageWithoutAShardHasMore`, `TestFeedDoesNotEndBeforeAcknowledgedSteps`, `TestLongPollFailsWhenAShardLosesItsQuorum` | [feed-ends-early](bug-feed-ends-early.md) |
| N18 | fixed | `TestRequestWithInvalidTrailerIsRefusedBeforeItIsSubmitted` | [refused-body-applied](bug-refused-body-applied.md) |
| N19 | fixed | `TestDeposedLeaderServesNoFeedPage` | [feed-from-deposed-leader](bug-feed-from-deposed-leader.md) |
| N20 | fixed | `TestFeedEndIsRefusedWhileThePeerMayHaveOtherSteps` | [now-at-lagging-site](bug-now-at-lagging-site.md) |
| N21 | fixed | `TestExpiryDuringRecordCatchUpNeedsNoExpressCopy`, `TestFilesThatTheHomeOwesDelayNoOtherExpiry` | [late-expiry](bug-late-expiry.md) |
| N22 | fixed | `TestPurgeEndsTheFindingOfALostFile`, `TestLossThatNoRequestFoundIsReferencedFromItsFirstReport`, `TestRepeatedAcceptanceSettlesMoreLossesThanATableLists` | [lost-file-status](bug-lost-file-status.md) |
| N23 | fixed | `TestRefusalAfterAnUnansweredAttemptHasAnUnknownOutcome` | [refusal-hides-unknown-outcome](bug-refusal-hides-unknown-outcome.md) |
| N24 | fixed | `TestFileThatAppearsMeanwhileIsKept` | [output-file-overwritten](bug-output-file-overwritten.md) |
| N25 | fixed | `TestCursorIsSavedOnlyAfterDelivery` | [feed-cursor-before-output](bug-feed-cursor-before-output.md) |
| N26 | fixed | `TestCommandsInScripts` | [empty-flag-means-all](bug-empty-flag-means-all.md) |
| N27 | fixed | `TestBulkSendReturnsTheCallbackErrorOfATruncatedResponse`, `TestUploadStreamDoesNotReadAfterItReturns` | [callback-error-and-late-read](bug-callback-error-and-late-read.md) |
| N28 | fixed | `TestMisreadableFilesAreRefused` | [csv-misread](bug-csv-misread.md) |
| N29 | fixed | `TestUploadThatDrainsFromSocketBuffersIsNotAbandoned`, `TestUploadWaitsForARelayThatHasBufferedIt` | [client-cuts-moving-upload](bug-client-cuts-moving-upload.md) |
| N30 | fixed | `TestSilentNodeHasAtMostOneProbeConnection` | [probes-leak-sockets](bug-probes-leak-sockets.md) |
| N31 | fixed | `TestCallsLeaveAFencedSite`, `TestOnlyALongPollThatWaitedRestartsTheRetryTimeout`, `TestMovingUploadDoesNotUseUpTheRetryTimeout` | [client-stays-at-fenced-site](bug-client-stays-at-fenced-site.md) |
| N32 | fixed | `TestCommandsInScripts` | [reassign-repeat-by-address](bug-reassign-repeat-by-address.md) |
| N33 | fixed | `TestRecordWithManyEscapesVerifies` | [escaped-record-exceeds-limit](bug-escaped-record-exceeds-limit.md) |
| N34 | fixed | `TestCommandsInScripts` | [partial-files-after-signals](bug-partial-files-after-signals.md) |
| N35 | fixed | `TestCommandsInScripts` | [concurrent-node-additions](bug-concurrent-node-additions.md) |
| N36 | fixed | `TestSpoolLeavesTheReserveFree` | [spool-ignores-reserve](bug-spool-ignores-reserve.md) |
| N37 | fixed | `TestNodeSurvivesClosedLog` | [closed-log](bug-closed-log.md) |
| N38 | fixed | `TestLargeListPagesAreChargedToTheMemoryBudget` | [pages-exhaust-memory](bug-pages-exhaust-memory.md) |
| N39 | fixed | `TestCompactionWaitsUntilTheLiveFilesOfAPackFit` | [compaction-fills-small-disk](bug-compaction-fills-small-disk.md) |
| N40 | fixed | `TestPageOfALargeEnvelopePausesOnlyThePagesOfItsTenant` | [feed-of-large-envelope](bug-feed-of-large-envelope.md) |
| N41 | fixed | `TestHTTP2ClientThatStopsReadingIsDisconnected` | [stalled-http2-client](bug-stalled-http2-client.md) |
| N42 | fixed | `TestUnreadHTTP2BodiesBlockNoOtherUpload` | [http2-uploads-deadlock](bug-http2-uploads-deadlock.md) |
| N43 | fixed | `TestRebuildCompletesOnSlowLink` | [rebuild-on-slow-link](bug-rebuild-on-slow-link.md) |
| N44 | fixed | `TestEnvelopeWithManyOwedFilesIsSignedOnSlowLink` | [pushes-repeat-files](bug-pushes-repeat-files.md) |
| N45 | fixed | `TestExpressCopyOfLongEnvelopeCompletesOnSlowLink` | [express-copy-repeated](bug-express-copy-repeated.md) |
| N46 | fixed | `TestFetchKeepsItsChunksWhileQueuedBehindOtherReads` | [fetches-restart](bug-fetches-restart.md) |
| N47 | fixed | `TestCreateWithManyPartsCompletesOnSlowLink` | [multipart-congests-link](bug-multipart-congests-link.md) |
| N49 | fixed | `TestSiteSignsWhileSecondTakeoverIsBehindBacklog` | [takeover-behind-backlog](bug-takeover-behind-backlog.md) |
| N50 | fixed | `TestExpiryWaitsForNoFileThatThePeerOwes`, `TestExpiryOfEnvelopeWithOwedFileBlocksNoSigning` | [expiry-blocks-gate](bug-expiry-blocks-gate.md) |
| N51 | fixed | `TestFileThatCannotCrossDelaysOnlyItsEnvelope` | [referenced-file-blocks-gate](bug-referenced-file-blocks-gate.md) |
| N53 | fixed | `TestNodeFetchesAMapThatTheLeaderDoesNotDeliver` | [site-map-misses-node](bug-site-map-misses-node.md) |
| N54 | fixed | `TestNodeWithHungDiskStops`, `TestNodeWithSlowDiskStopsNoShard` | [hung-disk](bug-hung-disk.md) |
| N55 | fixed | `TestSlowLookupServesLaterDials` | [slow-name-server](bug-slow-name-server.md) |
| N56 | fixed | `TestNodeSurvivesBlockedLog` | [blocked-log](bug-blocked-log.md) |
| N57 | fixed | `TestNodeThatReceivesOnlySmallFramesIsDown` | [port-drops-large-frames](bug-port-drops-large-frames.md) |
| N58 | fixed | `TestSiteWithoutOutboundConnectionsFailsHeartbeats` | [site-without-outbound-connections](bug-site-without-outbound-connections.md) |
| N59 | fixed | `TestMovesLoseNoFileAndConvergeWithFullNodes` | [full-node-blocks-moves](bug-full-node-blocks-moves.md) |
| N60 | fixed | `TestTwoLostMachinesOfOneShardAreDecommissioned`, `TestRecoveryMovesTheSiteMapOffTwoDeadNodes` | [two-lost-machines](bug-two-lost-machines.md) |
| N61 | fixed | `TestFenceWithoutTheMapsQuorumIsDurableAndEndsWithAResume` | [fence-needs-site-map](bug-fence-needs-site-map.md) |
| N62 | fixed | `TestRebuildFinishesWithADeadAndARestartedSourceNode`, `TestDeclarationFinishesWithoutOneNodeOfTheSurvivor` | [dead-node-blocks-rebuild](bug-dead-node-blocks-rebuild.md) |
| N63 | fixed | `TestReinstalledNodesOfAGrownSiteStartNoSecondSite`, `TestMapAdoptsMembersOfANewerRoster` | [rebuild-omits-added-nodes](bug-rebuild-omits-added-nodes.md) |
| N64 | fixed | `TestSiteWithoutQuorumsFencesItselfOnlyIfThePeerHasCaughtUp` | [site-fences-itself-while-ahead](bug-site-fences-itself-while-ahead.md) |
| N65 | fixed | `TestStopFinishesSlowUpload` | [stop-cuts-requests](bug-stop-cuts-requests.md) |
| T1 | fixed | `TestSitesServeCreatesAndListedFilesBeforeACutEnds`, `TestEndlessRefusalIsViolationWithoutEnforcedTiming` | [checks-only-warn](bug-checks-only-warn.md) |
| T2 | fixed | `TestAuditFindsAFileThatASiteInSyncLacks` | [audit-hides-false-in-sync](bug-audit-hides-false-in-sync.md) |
| U1 | fixed | `TestDeclarationRightAfterARestartSucceeds` | [declaration-without-verdict](bug-declaration-without-verdict.md) |
| U2 | fixed | `TestSiteThatLosesOnlyFilesFetchesThem`, `TestSiteFetchesFilesOfTruncatedPacksThatTheRedoExtends` | [truncated-packs-in-sync](bug-truncated-packs-in-sync.md) |
| AP1 | fixed | `TestRequestWithInvalidTrailerIsRefusedBeforeItIsSubmitted` | [api-deviations](bug-api-deviations.md) |
| AP2 | fixed | `TestStoredUploadGetsNo429` | [stored-upload-gets-429](bug-stored-upload-gets-429.md) |
| CI1 | fixed | `TestUnknownFileIsNotFoundWhileANodeJoins`, `TestPeerSearchMayOutlastAnAttemptTimeout` | [unknown-file-503-while-node-joins](bug-unknown-file-503-while-node-joins.md) |
| CI2 | fixed | `TestRepairEndsWhileWritesAreLate` | [repair-starved](bug-repair-starved.md) |
| CI3 | fixed | `TestRepeatedUploadFindsCopiesOutsideItsWriteQuorum` | [repeated-upload-is-new](bug-repeated-upload-is-new.md) |
| CI4 | fixed | `TestReceiptOfAMirroredBacklogStepCoversDoubtfulEarlierFiles` | [backlog-receipt-without-earlier-file](bug-backlog-receipt-without-earlier-file.md) |
| CI6 | fixed | `TestOwedFilesAreAcceptedOnlyIfThePeerHasTheirShard` | [accepted-files-skip-cut-back](bug-accepted-files-skip-cut-back.md) |
| CI7 | fixed | `TestDeposedLeaderRefusesOpenCallsWhenItStepsDown`, `TestDeposedLeaderOfEmptyGroupRefusesOpenCalls` | [deposed-leader-drops-calls](bug-deposed-leader-drops-calls.md) |
| CI8 | fixed | `TestOracleTreatsEnvelopeMissingAsFinalOnlyIfNotApplied`, `TestOracleComparesThePeersRunWithTheDeposedLeadersOwnState` | [oracle-envelope-missing](bug-oracle-envelope-missing.md) |
| CI9 | fixed | `TestInconclusiveListIsRepeated` | [inconclusive-file-list](bug-inconclusive-file-list.md) |
| CI10 | fixed | `TestTakeoverOfTheReportingSiteExcusesADuplicateOnlyAfterAPossibleDenial` | [checker-ignores-takeover-after-denial](bug-checker-ignores-takeover-after-denial.md) |
| CI11 | fixed | `TestLocalTrialInATestRequiresAnExecutable` | [recover-runs-test-binary](bug-recover-runs-test-binary.md) |
| CI12 | fixed | `TestNodeThatReachesAMinorityDoesNotFenceItsSite` | [isolated-node-fences-site](bug-isolated-node-fences-site.md) |
| CI13 | fixed | `TestConflictingCreatesAreDecidedAfterATakeoverBySiteB` | [mirrors-wait-for-each-other](bug-mirrors-wait-for-each-other.md) |
| CI14 | fixed | `TestRecoveryWaitsForANodeWithoutServices` | [recover-crashes-joining-node](bug-recover-crashes-joining-node.md) |
| CL1 | fixed | `TestTransportReplayHasAnUnknownOutcome` | [transport-replay-hides-attempt](bug-transport-replay-hides-attempt.md) |
| CL2 | fixed | `TestCanceledUploadStreamReturnsWhileReadBlocks` | [upload-stream-ignores-context](bug-upload-stream-ignores-context.md) |
| CL3 | fixed | `TestCursorIsSavedOnlyAfterDelivery` | [feed-skips-events-on-socket](bug-feed-skips-events-on-socket.md) |
| CL4 | fixed | `TestRefusedPurgeReportsAnUnansweredAttempt`, `TestRefusedAdminWriteReportsAnUnansweredAttempt`, `TestInputIsStoredAsGivenOrRefused` | [refused-purge-is-applied](bug-refused-purge-is-applied.md) |
| CL5 | fixed | `TestSlowGatewayErrorsDoNotRestartTheRetryTimeout` | [follow-never-fails-behind-gateway](bug-follow-never-fails-behind-gateway.md) |
| CL6 | fixed | `TestInputIsStoredAsGivenOrRefused` | [action-by-address-races-reassign](bug-action-by-address-races-reassign.md) |
| CL7 | fixed | `TestDittoMarksThatEncloseARowAreRefused` | [ditto-marks-swallow-row](bug-ditto-marks-swallow-row.md) |
| CL8 | fixed | `TestParsePartyDropsNoInput` | [party-flag-drops-input](bug-party-flag-drops-input.md) |
| CL9 | fixed | `TestSiteThatDiesAndRestartsInACutMakesNoDuplicates`, `TestCommands` | [bulk-send-needs-list](bug-bulk-send-needs-list.md) |
| CL10 | fixed | `TestUnknownAttemptBelongsToItsTenantAcrossTokens` | [tenants-share-unknown-outcome](bug-tenants-share-unknown-outcome.md) |
| CL11 | fixed | `TestReassignmentKeepsOnlyANameOfBoundedSize` | [kept-name-bypasses-admission](bug-kept-name-bypasses-admission.md) |
| CL12 | fixed | `TestArrivingSegmentsExtendTheBodyTimeout` | [node-cuts-moving-upload](bug-node-cuts-moving-upload.md) |
| CL13 | fixed | `TestInputIsStoredAsGivenOrRefused` | [encoded-upload-stored-raw](bug-encoded-upload-stored-raw.md) |
| CL14 | fixed | `TestPluralAndJoinedHeadersKeepTheirMeaning` | [plural-header-makes-signer](bug-plural-header-makes-signer.md) |
| CL15 | fixed | `TestAmbiguousZIPFilesFail` | [zip-entry-in-vms-format](bug-zip-entry-in-vms-format.md) |
| FE1 | fixed | `TestLateProposalDoesNotEndAPendingFence` | [pending-fence-ends-by-itself](bug-pending-fence-ends-by-itself.md) |
| FE2 | fixed | `TestFeedEndAcceptsAStoredDeclaration` | [now-refused-after-restart](bug-now-refused-after-restart.md) |
| FE3 | fixed | `TestTakeoverNeedsHalfOfAllMembersToReachTheWitness` | [drain-miscounts-witness-routes](bug-drain-miscounts-witness-routes.md) |
| FI1 | fixed | `TestDeclarationReportsOnlyWhatEveryShardHasDone` | [declaration-repeat-refused](bug-declaration-repeat-refused.md) |
| FI2 | fixed | `TestRotationAtASiteThatMissedOneIsTheNewest` | [rotation-order](bug-rotation-order.md) |
| FI3 | fixed | `TestQueriesOfANodeWithoutHeartbeatsSettleThePresence` | [declaration-without-heartbeats](bug-declaration-without-heartbeats.md) |
| FI4 | fixed | `TestRebuiltPeerSiteDoesNotReplaceAFailedNode`, `TestDecommissionWaitsIfThePeerSiteLosesItsFiles`, `TestPeerSiteThatMayHaveLostFilesDoesNotReplaceAFailedNode` | [decommission-trusts-rebuilt-peer](bug-decommission-trusts-rebuilt-peer.md) |
| HI1 | fixed | `TestRequestWhoseStepWasVoidedIsNotRejected` | [voided-step-rejected](bug-voided-step-rejected.md) |
| HI2 | fixed | `TestCursorBeyondTheMirrorMayHaveAnOldTime` | [valid-cursor-refused](bug-valid-cursor-refused.md) |
| HI3 | fixed | `TestOnlyATakeoverThatVoidsCreatesFreesAKeyInDoubt` | [doubtful-takeover-duplicates](bug-doubtful-takeover-duplicates.md) |
| RE1 | fixed | `TestReturnedDiskRestoresAStepWhoseFileArrivesLater` | [merge-drops-step-without-file](bug-merge-drops-step-without-file.md) |
| RE2 | fixed | `TestMachinesRestoredFromBeforeTheUpgradeSealNothingTwice` | [restore-from-before-upgrade](bug-restore-from-before-upgrade.md) |
| RE3 | fixed | `TestStartingNodeKeepsAFileThatTheOthersHaveCollected` | [missed-delete-destroyed-merged-files](bug-missed-delete-destroyed-merged-files.md) |
| RE4 | fixed | `TestDiskIsDescribedAgainAfterReadErrors`, `TestReadThatFailedCannotReleaseARepairedReplica` | [read-error-hides-records](bug-read-error-hides-records.md) |
| RE5 | fixed | `TestSiteMapCommitsAfterMostOfItsReplicasHaveStopped` | [site-map-cannot-replace-itself](bug-site-map-cannot-replace-itself.md) |
| RE6 | fixed | `TestReturnedDiskFollowsARestoredSiteWithALowerMapVersion`, `TestRestoredMapQuarantinesTheReplicaOfAForgottenMove` | [abandoned-site-map](bug-abandoned-site-map.md) |
| RE7 | fixed | `TestOldDiskDoesNotApplyItsUncommittedEntries` | [old-disk-applies-uncommitted-entries](bug-old-disk-applies-uncommitted-entries.md) |
| RE8 | fixed | `TestCleanupKeepsTheFilesOfStepsThatMayStillReturn` | [cleanup-during-pending-loss](bug-cleanup-during-pending-loss.md) |
| RE9 | fixed | `TestDeclarationLastsOnlyWhileNoNodeHasHeardThePeer` | [declaration-outlives-rebuild](bug-declaration-outlives-rebuild.md) |
| CC5 | fixed | `TestJoinedWordsSetTheRoleAndKeepThePartyID`, `TestJoinedEmailHeaderIsNeverMetadata`, `TestJoinedSecretHeaderIsRefused` | [csv-words-without-separator](bug-csv-words-without-separator.md) |
| CC4 | fixed | `TestAlertRulesFireAsSpecified`, `TestKeyChangeDigestIsExportedExactly`, `TestKeyListReportsDifferentRevocationsOfEqualCount` | [key-changes-compared-by-count](bug-key-changes-compared-by-count.md) |
| CC3 | fixed | `TestGatewayRefusalOfProbeDoesNotRestartTheRetryTimeout`, `TestFollowContinuesIfGatewayTimesOutOnlyLongPolls` | [gateway-hides-readiness](bug-gateway-hides-readiness.md) |
| CC6 | fixed | `TestAlertRulesFireAsSpecified`, `TestNetworkErrorDoesNotHideResponseOfStartingNode`, `TestNodeWithoutMajorityDoesNotReportPeerSiteAsReachable` | [total-outage-without-alert](bug-total-outage-without-alert.md) |
| RS2 | fixed | `TestCopiedBootstrapMarkersGiveUpNoGrantedSteps`, `TestReinstalledNodesOfASiteThatGrewInIsolationStartNoSecondSite` | [copied-marker](bug-copied-marker.md), [second-site](bug-second-site.md) |
| GR1 | fixed | `TestClusterResumesAfterAStaggeredShutdownAndAReboot`, `TestOnlyADetachOfThisRunExplainsAnOpenMirror` | [reboot-after-graceful-stop](bug-reboot-after-graceful-stop.md) |
| GR3 | fixed | `TestMachinesRestoredToAGracefulStopSignNothingTwice`, `TestReplacedMachinesNeedTheOperator` | [restore-without-evidence](bug-restore-without-evidence.md) |
| HS4 | fixed | `TestNodeThatLacksTwoRoutesNeitherFencesNorMisreportsItsSite`, `TestRelayUsesTheNodeThatReachesTheTarget` | [lost-routes-fence-site](bug-lost-routes-fence-site.md) |
| RB2 | fixed | `TestSiteWithAnExhaustedAndADeadNodeFencesItselfUntilThereIsSpace`, `TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards` | [full-and-dead-node](bug-full-and-dead-node.md) |
| RB5 | fixed | `TestDrainIsRefusedWhileTheOtherSiteDrains`, `TestDrainedSiteIsReadyOnlyWhileTheOtherSiteIsNot`, `TestDrainedSiteIsReadyInALinkCutOnlyWhileTheWitnessHasLostTheOtherSite`, `TestSiteDrainFailsOnAnObstacleBeforeTheHandoff` | [drain-leaves-no-ready-node](bug-drain-leaves-no-ready-node.md) |
| SF1 | fixed | `TestRefusalAfterTheDeadlineRequestIsDefinite` | [refused-command-unknown-outcome](bug-refused-command-unknown-outcome.md) |
| GR6 | fixed | `TestSiteThatDetachedBeforeAPowerLossResumes` | [reboot-after-graceful-stop](bug-reboot-after-graceful-stop.md) |
| RO1 | fixed | `TestLoneSiteRestoredWithTruncatedAnchorsSealsNothingTwice`, `TestStampDetectsARestore` | [damaged-anchor-stamp](bug-damaged-anchor-stamp.md) |
| FS1 | fixed | `TestFenceNamesTheNodesThatMayStillAcknowledge`, `TestFenceWhoseProposalEndsAfterAnAttemptHasUnknownOutcome` | [fence-applies-after-no-quorum](bug-fence-applies-after-no-quorum.md) |
| FS2 | fixed | `TestPeerTakesOverFromSiteWithSlowDiskAndDeadNode`, `TestSiteIsStalledOnlyAfterMostOfItHasBeenDownForTheDelay` | [slow-disk-and-dead-node](bug-slow-disk-and-dead-node.md) |
| FS3 | fixed | `TestRelayedUploadCompletesOnSlowLink` | [relayed-upload-times-out](bug-relayed-upload-times-out.md) |
| FS4 | fixed | `TestHandoffWithoutThePeerSiteKeepsTombstones` | [handoff-in-link-cut-revives-files](bug-handoff-in-link-cut-revives-files.md) |
| FL1 | fixed | `TestTransferThatFindsOldCopiesRenewsTheUploadTime` | [upload-time-at-one-site](bug-upload-time-at-one-site.md) |
| RB1 | fixed | `TestRosterOfARestoredMapUndoesNoChange`, `TestRestoredSiteKeepsLaterMemberChanges`, `TestRestoredSiteMergesTheDisksOfNodesAddedLater` | [restore-reverts-members](bug-restore-reverts-members.md) |
| MB1 | fixed | `TestRosterOfARestoredMapUndoesNoChange`, `TestRestoredSiteKeepsLaterMemberChanges`, `TestRestoredSiteMergesTheDisksOfNodesAddedLater` | [restore-reverts-members](bug-restore-reverts-members.md) |
| RB3 | fixed | `TestDestroyedSiteIsRebuiltWithThreeOfFiveMachines` | [rebuild-with-a-majority](bug-rebuild-with-a-majority.md) |
| RB4 | fixed | `TestUpgradeFinishesWithADeadNodeAtEachSite` | [upgrade-with-a-dead-node](bug-upgrade-with-a-dead-node.md) |
| RB6 | fixed | `TestQuarantineNeedsNoSpaceForASecondCopy` | [quarantine-fills-the-disk](bug-quarantine-fills-the-disk.md) |
| MB2 | fixed | `TestQuarantineNeedsNoSpaceForASecondCopy` | [quarantine-fills-the-disk](bug-quarantine-fills-the-disk.md) |
| RB8 | fixed | `TestRecoveryOfAFencedSiteAsksForAResume`, `TestRecoverySucceedsWithOneExhaustedDisk` | [recover-reports-wrong-waits](bug-recover-reports-wrong-waits.md) |
| RB9 | fixed | `TestRecoveryOfAFencedSiteAsksForAResume`, `TestRecoverySucceedsWithOneExhaustedDisk` | [recover-reports-wrong-waits](bug-recover-reports-wrong-waits.md) |
| RB10 | fixed | `TestRebuildWithALostFileFinishesOnceTheDeadNodeIsGivenUp`, `TestCatchUpFindingNamesDecommissionOnlyIfFilesMayAwaitADownNode`, `TestUncountedFileBacklogIsShownAsOwed` | [lost-file-with-a-dead-node](bug-lost-file-with-a-dead-node.md) |
| CU2 | fixed | `TestLargeRecordsSucceedOrGet429AndFailNoOtherTenant`, `TestStalledLargeRecordCausesNoRefusalOnIdleLink`, `TestFailedLargeRecordCountsWhileLinkIsSaturated` | [large-records-overload-link](bug-large-records-overload-link.md) |
| CU4 | fixed | `TestDownloadOfMissingLargeFileSendsNoByteBeforeItsFetchEnds`, `TestReadersOfOwedRecordShareItsPages`, `TestComparisonWaitsWhileLargeOwedFileAdvances` | [downloads-starve-fetch](bug-downloads-starve-fetch.md) |
| CU5 | fixed | `TestCreateThatSpansThePeersReturnSendsItsFilesFirst`, `TestFileThatCannotCrossDelaysOnlyItsEnvelope` | [upload-spans-return](bug-upload-spans-return.md) |
| CU6 | fixed | `TestPushesOfOwedFilesFailNoUploadOfAnotherTenant` | [pushes-block-uploads](bug-pushes-block-uploads.md) |
| HS1 | fixed | `TestNodeThatReceivesNoLargeRepliesIsIsolated`, `TestIsolatedLeaderTransfersToRespondingVoter` | [node-receives-no-large-frames](bug-node-receives-no-large-frames.md) |
| HS6 | fixed | `TestNodeThatReachesHalfOfItsSiteSharesTheVerdict` | [half-connected-node-has-no-verdict](bug-half-connected-node-has-no-verdict.md) |
| HS2 | fixed | `TestStalledDataConnectionRevealsMTUBlackHole`, `TestStalledDataConnectionGivesNoVerdictWhileLargeFramesArrive` | [link-drops-large-packets](bug-link-drops-large-packets.md) |
| HS5 | fixed | `TestEmptySiteIsBootstrappedByTheOnlyNodeWithRoutes` | [rebuild-waits-for-cut-node](bug-rebuild-waits-for-cut-node.md) |
| CC7 | fixed | `TestPostFileRefusesFramedOrEncodedBody` | [framed-upload-stored-raw](bug-framed-upload-stored-raw.md) |
| LE1 | fixed | `TestCreateRepeatedAtAResumedSiteMakesOneEnvelope`, `TestSuspendedSiteWithdrawsACreateThatItsPeerHasAcknowledged` | [create-after-suspension](bug-create-after-suspension.md) |
| CM1 | fixed | `TestAutomaticFenceCountsStoppedMembersOfThePeer` | [drain-miscounts-witness-routes](bug-drain-miscounts-witness-routes.md) |
| HS3 | fixed | `TestFeedDoesNotEndBeforeTwoSiteSteps` | [feed-ends-behind-tentative-step](bug-feed-ends-behind-tentative-step.md) |
| CU1 | fixed | `TestPurgeOfEnvelopeWithOwedFileBlocksNoSigning` | [purge-blocks-gate](bug-purge-blocks-gate.md) |
| CU3 | fixed | `TestRecordBeyondItsReservationIsSpacedByItsSize` | [large-records-paced-as-small](bug-large-records-paced-as-small.md) |
| RB7 | fixed | `TestRetirementCoversKeysThatNoReachableNodeKnows` | [retired-key-returns](bug-retired-key-returns.md) |
| CI15 | fixed | `TestDuplicateOfAForwardedCreateCountsAsOneOfBothSites` | [forwarded-create-miscounted](bug-forwarded-create-miscounted.md) |
| CC2 | fixed | `TestOnlyAnUnavailableFileLetsPurgeSkipItsRead` | [purge-with-lost-file](bug-purge-with-lost-file.md) |
| CC1 | fixed | `TestRefusalAfterTheDeadlineRequestIsDefinite` | [refused-command-unknown-outcome](bug-refused-command-unknown-outcome.md) |
| GR5 | fixed | None | [power-loss-without-witness](bug-power-loss-without-witness.md) |
| MS1 | fixed | `TestTwoFullNodesFailNoWriteAtTheOtherSite` | [space-fence-never-ends](bug-space-fence-never-ends.md) |
| RS1 | fixed | `TestLoneSiteRestoredWholeSealsNothingTwice`, `TestIsolatedSiteRestoredWholeSealsNoPrivateEnvelopeTwice` | [restore-without-evidence](bug-restore-without-evidence.md) |
| GR2 | fixed | `TestOnlyADetachOfThisRunExplainsAnOpenMirror`, `TestSiteThatDetachedBeforeAPowerLossResumes` | [reboot-after-graceful-stop](bug-reboot-after-graceful-stop.md) |
| GR4 | fixed | `TestReplacedMachinesNeedTheOperator` | [restore-without-evidence](bug-restore-without-evidence.md) |
| MS2 | fixed | `TestDrainedSiteThatHasTakenOverIsReadyWhileThePeerIsCutOff` | [drained-home-is-unready](bug-drained-home-is-unready.md) |
| LT1 | fixed | `TestWindowGrowsOnAnIdleLinkWithALongRoundTrip` | [window-ignores-round-trip](bug-window-ignores-round-trip.md) |
| LT2 | fixed | `TestWindowGrowsOnAnIdleLinkWithALongRoundTrip` | [window-ignores-round-trip](bug-window-ignores-round-trip.md) |
| CI16 | fixed | `TestManifestOfAnInterruptedFirstStartIsNoLoss` | [interrupted-first-start](bug-interrupted-first-start.md) |
| DR1 | fixed | `TestBothSitesRestoredToAGracefulStopWaitForTheWitness`, `TestRebootedSitesConfirmEachOtherOnlyAfterTheWitnessHasAnswered` | [restore-without-evidence](bug-restore-without-evidence.md) |
| DR3 | fixed | `TestEndedRecoveryDoesNotApplyAtAResumedNode`, `TestOperatorMethodRefusesAnExpiredOrForeignDeadline` | [late-recovery-at-paused-node](bug-late-recovery-at-paused-node.md) |
| DT1 | fixed | `TestLargeRecordIsRefusedAfterAnotherWaitOnSaturatedLink`, `TestLargeRecordsSucceedOrGet429AndFailNoOtherTenant` | [large-record-after-another-queue](bug-large-record-after-another-queue.md) |
| DT2 | fixed | `TestReturnedDiskDoesNotImposeItsMapWhileANodeIsDown` | [abandoned-map-with-silent-node](bug-abandoned-map-with-silent-node.md) |
| DT3 | fixed | None | [tests-fail-after-a-stall](bug-tests-fail-after-a-stall.md) |
| DT4 | fixed | `TestQuiescentFollowersReplaceAQuarantinedLeader` | [quarantined-leader-of-idle-group](bug-quarantined-leader-of-idle-group.md) |
| TC1 | fixed | `TestLaterBulkSendRequestsOnlyTheLostRowsAgain`, `TestReceiptCheckDoesNotRetryForADestroyedOrigin`, `TestReadReportsADestroyedOriginOnlyAfterTheDeclaration` | [later-bulk-call-replays-lost-rows](bug-later-bulk-call-replays-lost-rows.md) |
| CI18 | fixed | `TestDecommissionReportsGivenUpFilesHoweverSoonTheNodeIsRemoved` | [given-up-files-not-reported](bug-given-up-files-not-reported.md) |
| CI19 | fixed | `TestEmptyEntryOfADeposedLeaderIsNotQuarantined` | [empty-entry-is-quarantined](bug-empty-entry-is-quarantined.md) |
| CI20 | fixed | `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer` | [test-hides-the-exit-it-needs](bug-test-hides-the-exit-it-needs.md) |
| CI21 | fixed | `TestCreateThatThePeerAppliesAtTheInitialVersionIsNotRejected` | [forwarded-create-refused-but-applied](bug-forwarded-create-refused-but-applied.md) |
| AT1 | fixed | `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` | [csv-signer-with-wrong-address](bug-csv-signer-with-wrong-address.md) |
| AT2 | fixed | `TestReaderJoinsNoWatchThatBeganAtALaterCursor` | [long-poll-joins-later-watch](bug-long-poll-joins-later-watch.md) |
| AT3 | fixed | `TestRequestBehindAnotherUploadOfItsHTTP2ConnectionIsNotAbandoned` | [http2-uploads-cancel-each-other](bug-http2-uploads-cancel-each-other.md) |
| AT4 | fixed | `TestWaitingLongPollLearnsThatEventsAreHeldBack` | [long-poll-has-stale-has-more](bug-long-poll-has-stale-has-more.md) |
| AT6 | fixed | `TestCallTriesAnUnreadySiteIfOnlyThatCanAnswer` | [client-avoids-drained-home](bug-client-avoids-drained-home.md) |
| AT7 | fixed | None | [client-docs-understate-duplicate](bug-client-docs-understate-duplicate.md) |
| TA1 | fixed | `TestLateVoterRestoresWhatAnOldDiskHasForgotten` | [committed-tail-is-dropped](bug-committed-tail-is-dropped.md) |
| TA2 | fixed | `TestCountersAndVerdictsTravel` | [refuting-voter-is-not-counted](bug-refuting-voter-is-not-counted.md) |
| TA3 | fixed | `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` | [csv-signer-with-wrong-address](bug-csv-signer-with-wrong-address.md) |
| TA4 | fixed | `TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope`, `TestMergeThatRacesARepeatAtTheHomeMakesOneEnvelope` | [replaced-node-restores-duplicate](bug-replaced-node-restores-duplicate.md) |
| TB6 | fixed | `TestRoundDoesNotWaitForNodesThatAreDown` | [clock-round-waits-for-dead-nodes](bug-clock-round-waits-for-dead-nodes.md) |
| TC3 | fixed | `TestLongPollOutlastsTheRestOfItsRequestTimeout` | [long-poll-times-out-after-a-stall](bug-long-poll-times-out-after-a-stall.md) |
| HT1 | fixed | `TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope` | [uncommitted-tail-is-merged](bug-uncommitted-tail-is-merged.md) |
| HT2 | fixed | `TestExtensionKeepsTheKeyAndTheEventIDOnlyOfStepsThatMayBeAcknowledged` | [uncommitted-tail-is-merged](bug-uncommitted-tail-is-merged.md) |
| TD1 | fixed | `TestLateVoterRestoresWhatAnOldDiskThatIsDownAgainHasForgotten` | [committed-tail-is-dropped](bug-committed-tail-is-dropped.md) |
| OT1 | fixed | `TestRestoredSiteCollectsTheFilesOfEnvelopesPurgedSince`, `TestFileThatThePeerSiteHasCollectedIsACandidateOfTheNextRound` | [restore-keeps-purged-files](bug-restore-keeps-purged-files.md) |
| OT3 | fixed | `TestMarkOfClusterVersion2AdoptsTheFirstPeerTokens` | [upgrade-keeps-a-dead-node](bug-upgrade-keeps-a-dead-node.md) |
| OT7 | fixed | `TestPeerSiteThatMayHaveLostFilesDoesNotReplaceAFailedNode` | [peer-growth-keeps-a-dead-node](bug-peer-growth-keeps-a-dead-node.md) |
| TB1 | fixed | `TestRepairEndsTheTombstoneOfANodeThatMissedALaterUpload`, `TestOldDiskLosesItsTombstones` | [stale-tombstones](bug-stale-tombstones.md) |
| TB4 | fixed | `TestRepairEndsTheTombstoneOfANodeThatMissedALaterUpload`, `TestOldDiskLosesItsTombstones` | [stale-tombstones](bug-stale-tombstones.md) |
| TB2 | fixed | `TestComparisonDoesNotFetchARevivedFile` | [comparison-fetches-deleted-files](bug-comparison-fetches-deleted-files.md) |
| DC1 | fixed | `TestWorkersHaveDescriptorsForEveryConnection`, `TestPoolForwardsAndCutsAllChannelsWithinTheDescriptorLimit`, `TestPoolReportsExhaustedDescriptors`, `TestPoolReportsExitOfWorker`, `TestStarvedLoopHasBoundedPendingConnections` | [proxy-descriptors](bug-proxy-descriptors.md) |
| DC2 | fixed | `TestHandoffIsAuthorizedIfMostNodesAreSilentTowardsTheWitness` | [checker-rejects-handoff-after-node-cut](bug-checker-rejects-handoff-after-node-cut.md) |
| OT4 | fixed | `TestLastSiteRestoredFromBeforeTwoReplacementsAcceptsUploads`, `TestRecoveryGivesUpOnlyRemovedMembers`, `TestRecoveryWaitsForFileGroupsWithoutAWriteQuorum` | [restored-site-awaits-removed-nodes](bug-restored-site-awaits-removed-nodes.md) |
| OT6 | fixed | `TestDrainNeedsAPeerThatCanTakeOver` | [drain-with-recovering-witness](bug-drain-with-recovering-witness.md) |
| OT5 | fixed | `TestRebuiltSiteReissuesNoInvitedName` | [invited-name-reissued](bug-invited-name-reissued.md) |
| DM1 | fixed | `TestStopIsSafeOnlyWithTwoOtherCurrentCopies`, `TestRemovalOfADeadMergingNodeReportsLoss` | [stop-with-unmerged-data](bug-stop-with-unmerged-data.md) |
| DM3 | fixed | `TestDeclarationReachesMembersThatARestoredMapLacks` | [declaration-misses-added-nodes](bug-declaration-misses-added-nodes.md) |
| TB3 | fixed | `TestStopMustLeaveARaftQuorumOfNodesWithSpace` | [stop-beside-exhausted-voter](bug-stop-beside-exhausted-voter.md) |
| DL1 | fixed | `TestCompactionFailsBeforeTheDiskIsFullAndResumesWithSpace` | [compaction-fills-the-disk](bug-compaction-fills-the-disk.md) |
| DL2 | fixed | `TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards`, `TestShardNodesBeforeMoveOmitTheNewReplica` | [one-exhausted-shard-blocks-writes](bug-one-exhausted-shard-blocks-writes.md) |
| OT2 | fixed | `TestStopMustLeaveAWriteQuorumOfNodesWithSpace` | [stop-beside-full-node](bug-stop-beside-full-node.md) |
| AT5 | fixed | `TestSaturationEndsWhenLinkIsCut` | [saturation-outlives-link](bug-saturation-outlives-link.md) |
| HT6 | fixed | `TestDestroyedSiteRevivesNoCreateThatItsTakeoverVoided`, `TestReseedVoidsOnlyATentativeCreateThatAnExpressCopyReplaces` | [destroyed-site-revives-creates](bug-destroyed-site-revives-creates.md) |
| HT4 | fixed | `TestKeptCreateIsServedWhileTakeoverIsBehindBacklog`, `TestPartialGrantExcludesAnEnvelopeWithASkippedStep` | [kept-create-behind-backlog](bug-kept-create-behind-backlog.md) |
| DK1 | fixed | `TestLongestFeedCursorIsWithinTheHeaderLimit`, `TestFeedCursorLengthIsBoundedPerShard` | [feed-cursor-over-header-limit](bug-feed-cursor-over-header-limit.md) |
| DK2 | fixed | `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt` | [later-bulk-call-forgets-rows](bug-later-bulk-call-forgets-rows.md) |
| TB5 | fixed | `TestRepairEndsTheTombstoneOfANodeThatMissedALaterUpload`, `TestOldDiskLosesItsTombstones` | [stale-tombstones](bug-stale-tombstones.md) |
| TD2 | fixed | `TestLateVoterRestoresWhatAnOldDiskHasForgotten` | [committed-tail-is-dropped](bug-committed-tail-is-dropped.md) |
| TD3 | fixed | `TestOldDiskLeavesARunUnprovenBeforeAnyDecision`, `TestOverwrittenTailLeavesARunUnprovenUnlessAllDisksAreProven` | [committed-tail-is-dropped](bug-committed-tail-is-dropped.md) |
| TD4 | fixed | `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` | [csv-signer-with-wrong-address](bug-csv-signer-with-wrong-address.md) |
| TF2 | fixed | `TestFileStoreWithoutItsIndexCountsAsLost` | [sites-vouch-for-each-other](bug-sites-vouch-for-each-other.md) |
| TE1 | fixed | `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes`, `TestStoreLossEndsOnlyWithACompleteSource`, `TestSiteWithoutAWriteQuorumOfStoresGivesNoFileEvidence` | [sites-vouch-for-each-other](bug-sites-vouch-for-each-other.md) |
| TF4 | fixed | `TestAttemptRequestsALostRowBeforeTheRowsOfThePreviousAttempt` | [resumed-bulk-send-omits-first-row](bug-resumed-bulk-send-omits-first-row.md) |
| CI22 | fixed | `TestRemovedNodeCommitsNoRegistration` | [removed-node-registers-again](bug-removed-node-registers-again.md) |
| EE2 | fixed | `TestRestoredDiskThatIsMountedLateSealsNothingTwice`, `TestDiskOfARestoredMachineStaysUnprovenAfterARunOnAnotherDisk` | [restored-disk-mounted-late](bug-restored-disk-mounted-late.md) |
| EE9 | fixed | `TestDeclarationThatWaitsPrintsANotice` | [restored-site-awaits-removed-nodes](bug-restored-site-awaits-removed-nodes.md) |
| EF1 | fixed | `TestCursorTimeDoesNotRiseWithRepeatedEncoding` | [cursor-skips-restored-steps](bug-cursor-skips-restored-steps.md) |
| HU2 | fixed | `TestCursorIsLostIfARestoredRowReusesItsPosition`, `TestCursorStoresTheRestoreTimeOfAnEvent` | [cursor-skips-restored-steps](bug-cursor-skips-restored-steps.md) |
| HU3 | fixed | `TestStepsAtAReusedPositionHaveDifferentEventIDs`, `TestRestoredStepKeepsTheFormatOfItsEventID` | [event-id-of-reused-position](bug-event-id-of-reused-position.md) |
| HU5 | fixed | `TestExtensionKeepsAnExtendedEventID` | [event-id-of-reused-position](bug-event-id-of-reused-position.md) |
| AU1 | fixed | `TestNodeIsNotReadyWhileMostOfItsSiteIsNotAdmitted` | [ready-beside-unadmitted-nodes](bug-ready-beside-unadmitted-nodes.md) |
| AU2 | fixed | `TestTruncatedRefusalIsRetried` | [truncated-refusal](bug-truncated-refusal.md) |
| AU3 | fixed | `TestUncoveredFileGroupsAreExported` | [no-alert-for-uncovered-files](bug-no-alert-for-uncovered-files.md) |
| AU4 | fixed | `TestFeedStartsOnANewLineAfterAPartialOne` | [feed-continues-partial-line](bug-feed-continues-partial-line.md) |
| AU5 | fixed | `TestColumnThatMayBeAPartysFieldIsNotSilentlyMetadata`, `TestSpreadsheetDates` | [party-field-becomes-metadata](bug-party-field-becomes-metadata.md) |
| AU6 | fixed | `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` | [bulk-repeat-in-outage-is-silent](bug-bulk-repeat-in-outage-is-silent.md) |
| AU7 | fixed | `TestBulkSendThatIsRefusedAfterAnUnansweredAttemptMayHaveBeenSent` | [nothing-sent-after-unanswered-attempt](bug-nothing-sent-after-unanswered-attempt.md) |
| AU8 | fixed | `TestBulkSendWithAPurgedFirstRowWaitsInACut` | [purged-first-row-has-no-origin](bug-purged-first-row-has-no-origin.md) |
| AU9 | fixed | `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt` | [map-order-hides-receipts](bug-map-order-hides-receipts.md) |
| AU10 | fixed | `TestDownloadThatBreaksAfterItsLastByteSucceeds` | [download-breaks-after-last-byte](bug-download-breaks-after-last-byte.md) |
| OU5 | fixed | `TestRestoreOfTheOnlyCopyRevivesNoRevokedToken` | [restore-procedure-drops-revocations](bug-restore-procedure-drops-revocations.md) |
| EE1 | fixed | `TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope` | [replaced-node-restores-duplicate](bug-replaced-node-restores-duplicate.md) |
| HU4 | fixed | `TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope` | [replaced-node-restores-duplicate](bug-replaced-node-restores-duplicate.md) |
| EK1 | fixed | `TestOracleIgnoresACreateThatALostGroupApplies` | [simulated-lost-group-applies](bug-simulated-lost-group-applies.md) |
| TH1 | fixed | `TestSiteRestoredDuringTheUpgradeSealsNothingTwice`, `TestLateBehindVerdictDuringUpgradeRestartsAndQuarantinesOneNode` | [behind-disk-serves-at-version-1](bug-behind-disk-serves-at-version-1.md) |
| AV1 | fixed | `TestBulkSendRepeatsASingleSiteUploadAfterAFailover` | [bulk-send-uploads-once](bug-bulk-send-uploads-once.md) |
| AV2 | fixed | `TestRemarkHidesNoFieldOfANamedPartyOrTheEnvelope` | [remark-hides-field](bug-remark-hides-field.md) |
| AV4 | fixed | `TestSlowCallbackIsNoStallOfTheNode` | [callback-counts-as-stall](bug-callback-counts-as-stall.md) |
| AV5 | fixed | `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` | [summary-denies-duplicates](bug-summary-denies-duplicates.md) |
| OU4 | fixed | `TestRecoveryEndsIfItsWaitsOnlyAlternate`, `TestStalledRecoveryNamesTheRecoveryOfTheOtherSite` | [recover-waits-without-end](bug-recover-waits-without-end.md) |
| TH2 | fixed | `TestRecoveryAtTheInitialVersionNamesTheUpgrade` | [recover-hides-unfinished-upgrade](bug-recover-hides-unfinished-upgrade.md) |
| TI1 | fixed | `TestTakeoverFreesNoKeyInDoubtAfterThePeerHasReturned`, `TestKeyOfReturnedSiteMakesOneEnvelopeInCutDuringCatchUp` | [takeover-outlives-return](bug-takeover-outlives-return.md) |
| AV6 | fixed | `TestCallbackErrorOfAnotherRequestKeepsTheSingleSiteReceipts` | [callback-error-drops-receipts](bug-callback-error-drops-receipts.md) |
| HV1 | fixed | `TestMergeWaitsForARepeatThatIsBehindABacklog`, `TestMergeRestoresACreateThatWasNotRepeated` | [merge-ignores-repeat-behind-backlog](bug-merge-ignores-repeat-behind-backlog.md) |
| HV2 | fixed | `TestMergeCommandOmitsTheStepsOfTheLiveChain`, `TestMergeCommandAppliesOnlyAfterItsOmittedSteps` | [merge-command-has-whole-chain](bug-merge-command-has-whole-chain.md) |
| EM1 | fixed | `TestMergePinsItsFilesAtTheEpochOfARunningCleanupRound`, `TestMergeRestoresNoStepWhoseStagedFileCleanupHasDeleted`, `TestMergeStagesOnlyTheFilesOfUnacknowledgedSteps` | [cleanup-races-merge](bug-cleanup-races-merge.md) |
| OU1 | fixed | `TestSiteWithAnExhaustedNodeAndAReplacedDiskFencesItselfUntilThereIsSpace`, `TestNonvotingReplicaDoesNotCountTowardsTheQuorumOfItsShard` | [new-replica-counts-as-voter](bug-new-replica-counts-as-voter.md) |
| OU2 | fixed | `TestSiteWithADeadNodeAndAReplacedDiskFencesItself`, `TestOneDeadNodeCanBreakTheQuorumOfAnUnstableShard` | [new-replica-counts-as-voter](bug-new-replica-counts-as-voter.md) |
| OU6 | fixed | `TestDeclaredSiteThatIsRebuiltWithoutANodeDoubtsNoEnvelope`, `TestOnlyTheFirstGenerationFollowsADeclaration` | [partial-rebuild-stays-in-doubt](bug-partial-rebuild-stays-in-doubt.md) |
| TG1 | fixed | `TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite`, `TestStopOfASecondNodeWaitsForTheRenewal`, `TestRestartOfAFormerMemberDoesNotCountAfterTheRenewal` | [planned-changes-end-the-proof](bug-planned-changes-end-the-proof.md) |
| TG2 | fixed | `TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite`, `TestMoveToTwoNewNodesWaitsForTheRenewal`, `TestMemberThatIsJoiningAgainCountsAsChanged` | [planned-changes-end-the-proof](bug-planned-changes-end-the-proof.md) |
| EA2 | fixed | `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes`, `TestDecommissionWaitsIfThePeerSiteLosesItsFiles` | [removal-under-overload](bug-removal-under-overload.md) |
| HW1 | fixed | `TestMergeWaitsForARepeatThatIsBehindABacklog` | [merge-ignores-repeat-behind-backlog](bug-merge-ignores-repeat-behind-backlog.md) |
| ER1 | fixed | `TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite`, `TestRemovalOfAFormerMemberWaitsForTheRenewal` | [planned-changes-end-the-proof](bug-planned-changes-end-the-proof.md) |
| TK2 | fixed | `TestRecoveryAtTheInitialVersionKeepsTheOnlyCurrentReplica`, `TestQuarantinedReplicaKeepsAGroupEmptyAtTheInitialVersion`, `TestUncoveredShardIsRebuiltFromQuarantinedVotersOnlyIfTheyCanBeMerged` | [recover-replaces-replica-at-version-1](bug-recover-replaces-replica-at-version-1.md) |
| TK3 | fixed | `TestDeclarationAtTheInitialVersionNamesTheUpgrade`, `TestRecoveryAtTheInitialVersionKeepsTheOnlyCurrentReplica` | [restore-starts-empty-at-version-1](bug-restore-starts-empty-at-version-1.md) |
| ET1 | fixed | `TestEmptyDiskIsNotRestartedAsBehindDuringUpgrade` | [empty-disk-restarts-at-version-1](bug-empty-disk-restarts-at-version-1.md) |
| TK4 | fixed | `TestPartyWithoutCountersDoesNotReplaceASilentOne` | [old-peer-marks-disk-checked](bug-old-peer-marks-disk-checked.md) |
| TK5 | fixed | `TestVerdictAfterARestartLoop` | [failed-starts-mark-disk-behind](bug-failed-starts-mark-disk-behind.md) |
| TM1 | fixed | `TestLongCreateOfADisconnectedClientIsNotAppliedAtAnyAge` | [large-create-hides-its-age](bug-large-create-hides-its-age.md) |
| TL1 | fixed | `TestDepartingReplicaCountsAsVoterOnceItsSuccessorIsPromoted`, `TestSiteResumesOnlyWithSpaceAndLeaders` | [departed-replica-fences-site](bug-departed-replica-fences-site.md) |
| TL2 | fixed | `TestBootstrapWithAllNodesFollowsADeclarationOnlyIfThePeerHasOne` | [node-fails-during-declared-rebuild](bug-node-fails-during-declared-rebuild.md) |
| TM3 | fixed | `TestDeclarationRestoresNoConflictingStepOfAnIntactGroup`, `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss` | [declaration-restores-own-tail](bug-declaration-restores-own-tail.md) |
| TM4 | fixed | `TestDeclarationRestoresNoConflictingStepOfAnIntactGroup`, `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss` | [declaration-restores-own-tail](bug-declaration-restores-own-tail.md) |
| CI23 | fixed | `TestCommandThatFailsWhileItsNodeIsBeingRemovedIsNoError` | [snapshot-of-removed-node](bug-snapshot-of-removed-node.md) |
| TN1 | fixed | `TestFileStoreWithoutItsIndexCountsAsLost`, `TestIndexIsUnchangedIfBeforeNewIndexFails`, `TestDecommissionWaitsIfIndexesAreRebuiltWithoutTheirPacks` | [new-index-hides-a-loss](bug-new-index-hides-a-loss.md) |
| TN2 | fixed | `TestSiteIsNotInSyncIfBothSitesLostCopiesOfAGroupWithAnAbsentNode` | [in-sync-despite-known-losses](bug-in-sync-despite-known-losses.md) |
| TQ1 | fixed | `TestLossIsLimitedToDeclaredPeerForSourcesBetweenDeclarations` | [second-declaration-restores-own-tail](bug-second-declaration-restores-own-tail.md) |
| TP1 | fixed | `TestDiskAdmittedDuringUpgradeIsNotCheckedBeforeAllFollowersReply`, `TestNodeKeepsClusterVersion1UntilTheWitnessHasReplied` | [upgraded-peer-marks-disk-checked](bug-upgraded-peer-marks-disk-checked.md) |
| TP2 | fixed | `TestDiskAdmittedDuringUpgradeIsNotCheckedBeforeAllFollowersReply`, `TestOneSilentFollowerOfAnyPartyIsReported` | [silent-site-node-ignored-at-version-1](bug-silent-site-node-ignored-at-version-1.md) |
| TR1 | fixed | `TestCreateOfADisconnectedTLSClientIsNotAppliedAtAnyAge` | [close-alert-hides-request-age](bug-close-alert-hides-request-age.md) |
| HX1 | fixed | `TestQuarantinedOldCopyLeavesItsShardUncoveredAtTheInitialVersion` | [old-copies-close-the-grant-at-version-1](bug-old-copies-close-the-grant-at-version-1.md) |
| AW1 | fixed | `TestReceiptsOfASiteInDoubtDoNotBlockTheOtherSite` | [resumed-bulk-send-blocks-both-sites](bug-resumed-bulk-send-blocks-both-sites.md) |
| AW2 | fixed | `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` | [bulk-summary-ignores-other-order](bug-bulk-summary-ignores-other-order.md) |
| HX2 | fixed | `TestTwoMachinesRestoredDuringTheUpgradeSealNothingTwice`, `TestSilentSiteFollowersAreAwaitedOnlyIfTheAnchorMayBeRestored` | [restored-majority-serves-at-version-1](bug-restored-majority-serves-at-version-1.md) |
| AW3 | fixed | `TestSingleSiteReceiptsAfterACallbackErrorAreRemembered` | [callback-error-drops-receipts](bug-callback-error-drops-receipts.md) |
| TS4 | fixed | `TestRecoveryAtANodeWithoutTheRouteNamesTheUpgrade` | [recover-at-an-old-node](bug-recover-at-an-old-node.md) |
| TS1 | fixed | `TestSiteRestoredDuringTheUpgradeWaitsForTheWitness`, `TestSiteWithADeadNodeReturnsUnaidedDuringTheUpgrade` | [old-copies-vote-at-version-1](bug-old-copies-vote-at-version-1.md) |
| TS2 | fixed | `TestMachineRestoredDuringTheUpgradeFormsNoMajorityWithALaggingNode` | [old-copies-vote-at-version-1](bug-old-copies-vote-at-version-1.md) |
| HY1 | fixed | `TestDeclarationRemovesNoStepThatTheSurvivorAcknowledges` | [declaration-removes-new-steps](bug-declaration-removes-new-steps.md) |
| EX1 | fixed | `TestStoreLossMarkerIsKeptOnlyByANodeThatReceivesWrites` | [new-node-counts-as-a-lost-store](bug-new-node-counts-as-a-lost-store.md) |
| TU1 | fixed | `TestNodesWithoutCountersFormNoMajorityBesideASilentNode` | [old-nodes-end-the-admission-wait](bug-old-nodes-end-the-admission-wait.md) |
| CI24 | fixed | `TestLegalHistoriesHaveNoViolation`, `TestEachCheckFindsItsPlantedBugs` | [checker-ignores-lost-expiry](bug-checker-ignores-lost-expiry.md) |
| TW1 | fixed | `TestOnlyRowsThatASiteMayHoldBlockTheOtherSite` | [definite-results-block-both-sites](bug-definite-results-block-both-sites.md) |
| TY2 | fixed | `TestOnlyRowsThatASiteMayHoldBlockTheOtherSite` | [definite-results-block-both-sites](bug-definite-results-block-both-sites.md) |
| TY1 | fixed | `TestNodesWithoutCountersFormNoMajorityBesideASilentNode` | [old-nodes-end-the-admission-wait](bug-old-nodes-end-the-admission-wait.md) |
