# Review of changed tests

A second reader, a model that wrote none of these changes, compared each old test with its replacement. The review read the diffs, and needed to restore nothing.

| Commit | Test | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- | --- |
| f6706ef | `TestDegradedNodeHandsOverAndReturns` | The dropped case tested a removed feature. | Yes. The three cuts are unchanged. |
| 04ba652 | Slow episodes of the random check | They used a removed fault that `05315de` did not have. | For cuts, yes. Random runs no longer cover a single slow node; pauses remain. |
| 04ba652 | `TestNodeCutAffectsOnlyThatRoute` | No, but its echo call went with that fault. | Nearly. A retried ping of 300 ms replaces one call without that limit, so a single reset of an uncut route would pass. It tests the fault tool, not the store. |
| 29fd63b | `TestDegradedNodeIsReported` | HAProxy and the client's steering are removed. | Yes. It keeps the status, header, metric and readiness, and requires the end of the verdict. |
| 18ef486 | `TestTokenRevocationAndRotation`, `TestEitherCopySurvivesDamageToTheOther` | The first asserted K44. The second only calls the function that now writes. | Yes |
| ad0c343 | `TestAdoptedCreateStopsWatchingTheMirror` | Adoption was N14, and is gone. | Yes. The successor requires that no watch remains, at either site. |
| ad0c343 | Simulation and history workloads | No. Half of the creates now act as the new client does, and the others as before. | Yes. The old condition for a duplicate remains, with further ones. For the new half the identity of a write omits the origin, as for bulk rows. |
| 11035e7 | `TestTwoFailedNodesBlockTheEndOfAMoveUntilOneIsGivenUp` | It ended a move once one of two failed holders was given up, which is N1. | Stricter. Its other three assertions remain, and the model has more faults. |
| 24550e4 | `TestFullLossTableEvictsOnlyAcceptedLosses` | It asserted the eviction behind N22. | Yes. Both bounds are asserted. |
| | `TestGatePassesALostFileWithoutConfirmingIt` | Only its comment changed. | The assertions are the same, but a slow run may no longer reach the gate's path. |
| d0799a1 | `TestParseCreateErrors` | It contradicted "`null` means absent". | Yes. A wrong type is still refused, and `null` has a test. |
| 4958fa7 | `TestSeedsSatisfyAllChecks` | The counter missed a create in the same command as the Detach. | Yes. Only a coverage counter changed, and a scripted test requires its path. |

Another model reviewed the later changes in the same way, and restored nothing.

| Commit | Test | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- | --- |
| 8cdd0c4 | Two hedging tests, `TestRepairPausesWhileWritesAreLate`, `TestWritesAvoidLateReplicas` | They tested removed features. | Yes. The successors require the opposite behaviour, and keep the assertions for background writes. |
| 4210a56 | The simulation's "rejections are final" | Yes. After a denial, a request at site b can create at site a. | Nearly. A create whose every submission was rejected still may not appear, but an open submission at either site now justifies either origin. |
| 4210a56 | The simulation's check for duplicates | It ended a takeover at the `Resync`, before the homes return. | Weaker for that interval, in which the site still holds what it took over. About 21,000 runs with frequent pauses also met the old condition. |
| 40ea9be | Timeout of `serafin fault stop` | It was shorter than the new drain of 25 s. | Yes. It equals the systemd unit's. |
| fc6449b | `TestOverlappedPushesOfAShardAreLimitedToMaxGatedSize` | It required the cause of K28. | Stricter. No file that cannot cross may delay another envelope. |
| fc6449b | The simulation's "files before entry" | For expiries it required the cause of N50. | Weaker, and no more than needed: a mirrored expiry may lack only files on the owed list. An expiry has no receipt, and the check of `two_site` is unchanged. |
| d2ac6b4, 39dcd88 | Times of the verdict, `TestFlappingLink`, `handoffDuration` | They required the early verdict of K14. | Yes. Both bounds move by the same constant, which the test states itself. The longer delay has its own bound, and no cut was removed. |
| 7361102, 229db48 | `TestFenceExcusesNoUnavailableEnvelope`, `TestStopIsSafeOnlyWithTwoOtherCurrentCopies` | The first required an excuse in the checker. | Stricter |
| a4e95e3, fbda290 | `TestVerdictNeedsOnlyMostOfPeerSiteToFail`, isolated faults | No, only lenient. | Stricter |
| 320d4e2 | `scenario.Start` | It could inject a fault before a new witness was able to grant, and then expect a grant. | The assertions are the same. Scenarios no longer meet that first moment by chance. |
| 1628ce5 | The simulation's final rejections, and its evidence for `single_site` (CI8) | Yes. A 503 without `not_applied` promises nothing, and a deposed leader cannot know its successor's header. | Yes, for every other answer and replica. A further model read these two changes. |
| e85ac2e | `one_envelope_per_key` (CI10) | Yes. The rule allows a create after a denial, and one after a takeover. | Weaker only where both can have happened. |
| 3841067 | `TestRandomFaults` (CI11) | Yes. It ran the test binary as `serafin`. | Yes |

`TestPartnerRejectsWrongBytes` failed once because its stream gave up on a starved partner. It now repeats the stream in that case, as the uploader does, and has the same assertions.
A second reader found it as strict, except that the mismatch may now also come from the first segment.

`TestInconsistentRecordsStopANodeOnlyOnce` restarted its nodes in a fixed order, and hung once when a2 and a3 stopped before a1 was admitted. It now restarts each node, still once, in any order.
A second reader, a model that did not write the change (88eb61f), read it and ran nothing. The old test was wrong: a restarted replica waits for the other voters,
so a1 need not reach its damage while a2 and a3 have exited, and the test restarted those only after a1. A supervisor restarts each node independently.
The new test is as strict. Every damaged node must still log its damage and gets exactly one restart, and the final checks of health and recovery are unchanged. One timeout now covers all nodes instead of each.

## From `fa3a08f` to `d97a96b`

A model that wrote none of these changes read them all. Four tests were deleted, and each has a successor below.

| Test or check | Verdict |
| --- | --- |
| The checker's `idempotency` (CI15) | Needlessly weaker for every history. **Restored**: only the rolling upgrades from version 1 have the allowance. |
| The simulation's "grant matches" | Weaker: it skipped a grant from the peer. **Restored**: the peer must have had that Detach in an open mirror. |
| Invariants 5 and 6 of the recovery model (0e36bfe) | Weaker: a reboot without proof of the last writes counts as a major fault. A real restore counted twice, which switched both off; that is **restored**. The rest is needed: without it a takeover after a power loss, with no disk fault, forks needlessly. |
| The simulation's "creates although its peer answers" | Weaker within one lease after a stopped clock, a fault that is new. The create must then be withdrawn. The waiver is wider than needed: any earlier cold start of the peer counts. |
| The simulation's seeds | They draw differently, because the leader lease is gone and pauses may stop clocks. Their number is the same, and one more path is required. |
| `TestDamagedAnchorsBlockNothing` | Weaker: `stop` replaces `kill`. A killed lone site without anchors now waits for the operator, which is a cost of fixing U3. |
| `TestMachinesRestoredFromBeforeTheUpgradeSealNothingTwice` | Stricter for safety. Weaker for availability: it no longer requires creates during the isolation. |
| `TestIsolatedSiteReplacedWithoutAnchorsMakesNoSecondEnvelope` | As strict. The old one demanded an id that no mounted disk had. |
| The three tests of N52 and K35 | Stricter: they require success, two of them at both sites. The usual timeout replaces the short one of an expected failure. |
| `TestLeaseReadsCostNoMessageEach` and the other lease tests | The lease is gone. The successors are stricter, and the followers' promises are still checked against a released leader's lease. |
| The two timer tests of declarations | The timer is gone. The successor covers the expiry, the renewal and the end of a declaration. |
| `TestStoredGrantNeedsOnlyComparedCounters`, `TestUnfinishedDetachmentIsNotCovered`, `TestDamagedReplicaProvesItsCreateOnlyByADetach`, the tests of a cursor beyond the peer's log, of K45 and of U4 | Stricter |
| The models of sites and replicas, the other upgrade tests, `TestNodeWithHungDiskStops` | As strict. No mutation or case was removed. |
| The fixture of `internal/sitemap` | The assertions are the same, but sites with verification now run only at the current cluster version. |

No new test lacks an assertion that can fail. These depend on a fixed time:

- `TestCreateRepeatedAtAResumedSiteMakesOneEnvelope` gives its requests 200 ms to arrive. A slow run can pass without the race.
- `TestRepeatedUploadUsesTheTransferOfAnEarlierAttempt` needs one attempt to finish within 4 s.
- `TestSignatureVerifiesTheFilesAtBothSites` and the tests of restored machines sleep through a timer of the server.

**Open.** With `-walks 60000` the recovery model's scenario "2 faults" violates invariant 6; the default 1,500 walks do not. Site a withdraws a create for the detached site b,
loses two disks and is seeded. It then quarantines a disk from before the withdrawal, and merges the voided create. This was not tried on real processes. The actions are
`{0 0 1} {0 1 1} {6 0 0} {2 1 0} {12 0 0} {2 0 0} {14 0 0} {7 0 5} {21 0 0} {7 0 9} {24 0 0} {22 0 0}`.

## From `c215fab` to `52d2399`

A model that wrote none of these changes read them, ran none, and restored nothing. `TestReplacedMachinesNeedTheOperator` (the old test required the cause of GR4), the RB2 test (52d2399 only adds asserted writes), `TestTwoFullNodesFailNoWriteAtTheOtherSite` and `TestUploadIsKeptWhenThePeerSiteIsGone` are stricter; the fixtures, simulations and two status texts follow the product, and drop no assertion.
`TestDamagedAnchorsBlockNothing` is weaker: it now starts site b too, so it no longer shows that a lone site with damaged anchors serves by itself. That is a cost of fixing GR3, and the test's name now claims too much.

## From `52d2399` to `8906512`

A model that wrote none of these changes read them all. None is weaker without need, so it restored nothing.

| Test or check | Verdict |
| --- | --- |
| The checker's `single_site_needs_outage` (T3) | Stricter. See below for stalls. |
| The checker's `no_unauthorized_handoff`, and its allowance for a create after a takeover (DC2) | Weaker only where one of three nodes is stopped and another is cut from the witness, which is the witness's documented rule. A test has three cases that stay violations. |
| The checker's rule for `idempotency_key_reused` | Weaker for a bulk send's later rows, only once a second body has used its key. The first row is still judged, but a later row that disagrees with it would pass. |
| The audit of one site | Weaker only in a history with a destroyed peer, for envelopes whose 404 in an earlier audit is judged. |
| Partitions and power losses as excuses | As strict for every earlier history, since both faults are new. |
| The models of sites and recovery | As strict. They follow the product's rules. No invariant changed, and three mutations are new. |
| `TestSchedulingDelayCountsTowardsRequestTimeout` | It was an expected failure. Its two successors are enforced, but neither checks 4.25 s on real processes. |
| `TestHandoffWithoutThePeerSiteKeepsTombstones`, `TestExhaustedReplicaCountsAgainstTheQuorumOfItsShards`, `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` | As strict or stricter. One assertion of each required a bug: CI17, DL2 and TD4. |
| `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer` | The assertions are the same, but it no longer covers a stall of the restarted node's heartbeat partner (CI20). |
| `TestDrainedSiteIsReadyInALinkCutOnlyWhileTheWitnessHasLostTheOtherSite` | As strict. It rules out a takeover, which has its own new test. |
| `TestSiteStatusCountsNodeThatStallsBriefly`, `TestLeadershipIsHandedOverAndReturns`, `TestMixAgainstCorrectStore`, `TestScrubRepairsDamage` | As strict. They repeat only when a precondition is missing. |
| Lists in `test/cli` and `test/cleanup`, completions, and bulk rows in `test/contract` | As strict for answers. Weaker for availability: a brief incomplete list, empty completion or retryable row passes. A stall correctly causes each. |
| `TestCommitOnAnUnannouncedVoterSurvivesAnOldDisk`, the four tests of `api` with a fake clock, `TestFeedConsumerSeesEveryStepThroughSiteDeathAndReturn`, `TestRevivedFileCountsAsDeletedUntilItIsUploadedAgain`, `TestLoneSiteRestoredWithoutAnchorsSealsNothingTwice`, `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt`, `TestDev`, `requireNoReservations` | As strict |
| `TestCheckCommandRepeatsSeeds` | As strict. Its seeds keep their faults, so it covers none of the new ones. |
| `testcluster.Start`, the fixtures of `transfer` and `multiraft`, and the start of Chromium | The assertions are the same. Tests no longer meet the first moment of a cluster or connection by chance. |
| The two tests of overwritten Raft entries that 32146bf deleted | Their rule lost data (TD1), and is gone. HT3 has an expected failure. `TestLateVoterRestoresWhatAnOldDiskHasForgotten` now probes only a2 at site a, and has a second case. |
| `TestRevivedFileCountsAsDeletedAfterARestart`, `TestShortStallExcusesNoLateSingleSiteAnswer`, and the tests that only gained cases or assertions | Stricter |

No test that is new since `f9a87ee` lacks an assertion that can fail. The new process tests, except expected failures, ran with pauses of 5 s before their faults, and the new tests of seven packages
ran while their process was stopped for 1 to 3 s at random. That showed two races. The reviewer fixed both, and nobody else has read those fixes.

- `TestRequestBehindAnotherUploadOfItsHTTP2ConnectionIsNotAbandoned` failed in 5 of 10 such runs, because a client correctly abandons a node that stalls for 1 s. It now repeats a failed run
  only if the node's reads show a stall. It passed 12 of 12 runs with stalls, and fails 3 of 3 without the client's fix.
- `TestResumedSiteAcceptsNothingThatExpiredDuringItsSuspension` let the clocks of the paused site run. After a pause of over 3 s that site counted as isolated, so a delay of 0.8 s at the other site failed 3 of 3 runs.
  It now stops those clocks, as a suspension does, and passed 6 of 6 with that delay. The other site must still answer within about 2 s.

**T3 and stalls.** The recorder notices a stall of the whole machine, which then excuses answers that begin within 5 s. With all processes stopped for 1 to 5 s at random, 6 runs of `TestRandomFaults`
and 4 each of five scenarios passed. Starved nodes beside a running recorder can fail the check, as before; an unrelated stall now hides that for 5 s instead of 30 s.

Another model read c10ddb7 and 1adc63f, which remove races from two new tests. Both keep their assertions.

## Later changes

A model that wrote none of these changes read them, and ran the mutations named here.

| Commit | Test | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- | --- |
| 82e5653 | `TestIsolatedSiteCannotOmitAMissingFirstRow` | Yes. It required the cause of HT5. | Yes. Both requests must now be refused. |
| 435a4aa | `TestMapThatMayBeAnOldCopyGivesUpNoFiles` | Yes. It required that a ballot resumes a decommission (DM2). | Not quite: for a ballot it checked the confirmation of loss only for a removed node. **Restored** for any other node. |
| 757b1ef | The delay in the simulation's `voidOrPurgeEnvelope` | Outdated. Its fault now preceded the probe, so most such purges were never appended. | Yes. Of 300 seeds, 22 voided a purge before that commit. At 58715a1, 20 do with the delay and 5 without it. No check changed. |
| f6787fb | The simulation's `replacesAbandonedCreate` | No, only lenient. | Stricter. It adds an objection to a duplicate and removes none. Only scripted tests are known to reach it. |
| 13b039f | `raceMergeWithRepeat` | No. It lacked the timer that resumes a parked merge. | Stricter. It keeps the 129 offsets, both replies and one envelope per site, and has four cases instead of one. Three of them fail without `ensureKeyIsDeniedAtPeer`. |
| 814a517 | The simulation's `applyEntries` | Yes. A dead process reported to the oracle of the group that had replaced its own. | Yes. Only `loseGroup` replaces a group, after it has stopped all its processes. The new test fails without the change. |
| 1b6f616 | `TestNodeThatReachesAMinorityDoesNotFenceItsSite` | No. The function has a new parameter. | Yes. The five results are unchanged, and the other value has its own test. |
| 9579999 | `TestBulkSendSaysIfItCannotRuleOutAnEarlierRun` | No | Stricter by one assertion |
| 79ebcfa | `TestDamagedReplicasAreKeptWhileLossIsUnacknowledged` | Yes. It expected `single_site` steps that only the two wiped disks may have had. | Yes. The assertions are the same, and a1 now has every step. |
| 494c457 | Seven tests of lost copies, which now use `SelectStoredFiles` | Yes. They took the bytes of a deleted copy for a copy. | Yes. They expect every file that the node stores, and two now fail if it stores none. Read only. |
| ccd7f74 | `TestCreateInProgressAtAPausedSiteMakesOneEnvelopeInACut` | No. It was an expected failure. | Stricter. It is enforced, with the same pause and assertions. |
| f78d4ab, b5c237b | `TestStopIsSafeOnlyWithTwoOtherCurrentCopies`, `TestTwoLostMachinesOfOneShardAreDecommissioned`, `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes` | No | Yes. The first has one more assertion. The code of the others moved into helpers with the same faults and assertions. |
| 8c0a340 | `TestFileStoreWithoutItsIndexCountsAsLost` | Yes. It required that an empty index directory gets no marker, the cause of TN1. | Stricter. It keeps the other two cases, and uses a real store for the one without a marker. Read only. |
