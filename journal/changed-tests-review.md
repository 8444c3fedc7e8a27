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
