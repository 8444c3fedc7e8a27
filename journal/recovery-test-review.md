# Review of the tests that recovery changed

A model that wrote none of the change compared each modified test, oracle and check with its form at `05315de`.
Renames and signature changes are left out. No test file was deleted without a successor.

## Weaker than necessary, and tightened

| Check | Weakness | Now |
| --- | --- | --- |
| `TestCandidateThatCrashesBeforeItsVoteIsDurableLosesNoCommit` | The waiver caused a cold start, whose new term hid the bug. Without `deferVote` the test failed at `05315de`, and passed afterwards | The node restarts without verification, and the mutation fails again |
| Simulation, "single_site needs an absent peer" | Any report of a merging peer, and any report to a held leader, was no evidence of presence | Only until the hold is committed. 3,000 seeds pass |
| Rolling upgrade | It excused `one_envelope_per_key` also after the version had risen | Simultaneous creates after the upgrade must agree |
| History, feed | An envelope with a lost or unanswered step was skipped in every chain of cursors | Only in chains begun before the loss |
| History, unanswered actions | Actions after the loss counted | Only earlier ones |
| History, lost writes | A `single_site` write was excused although the other site had it | Not if `in_sync` followed it |
| History, verification waits | The server's own status ended the excuse | Bounded if no disk was changed |

## As strict as recovery allows

| Check | Reason |
| --- | --- |
| Simulation, `single_site` beside an unconfirmed peer (seed 282) | An unconfirmed group stores nothing, like an empty one, which always counted as absent. The oracle trusts the peer's `is_suspended`, and only convergence bounds its duration. The 2 s limit is left to the history checker |
| Simulation, a restored site | The skipped checks read stored state, which is old by construction. Answers are still checked, and confirming a restored group fails. Merges are not simulated. The general profile has 35% of the seeds instead of 50% |
| Witness tests, `TestHandoffWaitsForWitness` | They add `confirm-disk` where the new rule needs it. The witness simulation now restores any backup |
| `TestHaltedSiteIsReportedAndRebuilt` | Its successor needs no operator. `TestRecoveryEndsHaltsOfThePreviousRelease` checks the report of a halt, and `/readyz` in place of the `serafin_ready` gauge |
| `TestSiteRestartsWithOneMachineMissing` | Without the third voter and the peer, only the operator is a proof. The successor adds the 503 and `site recover`, and keeps every assertion |
| History, a second envelope for a key after a loss of disks | The API allows it until the site has caught up, which `one_envelope_per_key` checks |
| `TestPromiseSurvivesRestart` | With the waiver it still fails 10 of 10 runs without the promise at start |
| `TestCrashDuringSnapshotLosesNothing` | It waits for the voters' answers, not for the snapshot |
| Site map | The old-disk test remains for version 1. A cold start raises the map's version, so the restart test compares generations and members. Wiped nodes may now stay unadmitted |
| Packs | A damaged copy must stay until it is replaced, and then go. Damage of the active pack has its own tests |
| `members.json` | A bad file is ignored instead of refused, and one bit is flipped at every offset. `datadir` refuses a foreign directory |
| Gap in the write-ahead log, file without a copy | An error instead of a reset, and a recorded 503 instead of 404 |
| History: one exit per damaged file, grants after a restart of the witness, revoked cursors, repeated events | Each needs its recorded fault. Panics still count |

## A bug found by reading the server

A hold ended as soon as no *live* node listed an unmerged replica. Killing the node that was merging the last copy
released the shard, and completed envelopes were sealed again (`TestHoldOutlastsARestartOfTheMergingNode`).

Waiting for every node would make an unrelated dead machine need an operator. So the hold names its nodes, and only
`site recover` gives up on one, after 10 s. A seeder that suspects loss counts all nodes that are down.

That fix alone still failed in its second run. A leader that dies during the seeding has already made the peer close the lost grant,
so its successor suspects nothing, and its request would end the peer's hold. The peer now reports its hold and keeps the cause of the loss.
The test then passed 11 of 11 runs. The models do not include this rule.

## Second review

Another model that wrote none of the change judged `5b74645`, `01ef6ed` and the commits after `6250917`.

| Check | Verdict |
| --- | --- |
| History, `isOnlyAtFencedSite` | Tightened. It also excused a 503 from a site that had already returned the envelope |
| History, `mayFollowMerge` | Accepted. It allows one repeat per event and chain, with the same id; gaps and new ids still fail. Like `followsDiskLoss`, it covers all envelopes for the rest of the run, since a history does not show which shard was merged |
| History, an unconfirmed site waits for a faulty disk | Accepted. It needs a restart of the site, a disk fault and an unbroken outage of the peer or the witness, and excuses no wrong answer |
| History, concurrent restarts after crashes; `MayNeedOperator` | Stricter: more exits are seen, and a restarted witness no longer allows an operator. An old disk beside any faulty one now does, as two old ones did |
| History, a restored site accepts a forgotten key; a witness with a foreign ledger | Accepted. Each needs its recorded fault, and a planted bug covers a duplicate after the catch-up |
| Simulation, creates; `test/recovery/creates_test.go` | The same as at `6250917`. The exception for a replaced create came and went with that feature |
| `TestIsolatedSiteAcceptsNewEnvelopes` | Weaker by necessity: a create in flight at the cut is signable only after the heal ([why](simultaneous-creates.md)). It must still be acknowledged, and a later create must be signable in isolation |
| `TestDecideTrust`, `TestVerdicts` | Stricter: the witness's counters alone no longer confirm a site |
| `TestKeysAfterDamageAreRead`, `TestStalledBodyTimesOut` | As strict. The old inputs are now corrected or refused before they reach the tested path |

### A commit lost during a promotion

A leader of two voters promoted a learner and committed a command with it, before either follower knew that the promotion was committed. It then restarted on an old disk.
The other voter's answer verified it, and the command was overwritten without a quarantine (`TestCommitOnAnUnannouncedVoterSurvivesAnOldDisk`).

Counting the learner's log did not help, because nothing waits for a learner's answer. A follower with such an unapplied change now answers as unverified.
The restart is then a cold start, which quarantines the learner's log. The test covers only the Raft layer, and the models do not include this rule.

## Third review

A model that wrote none of the change compared the tests and checks at `d868938` with those at `c936e43`.

| Weaker than necessary | Now |
| --- | --- |
| `TestBulkSendRepeatedAfterSiteDeathMakesOneEnvelopePerRow` looked for a duplicate under an id that it [cannot have](issued-ids.md) | It also counts both sites' lists |
| `valid_answers` allowed any 422 for any upload | Only `file_not_found`, and only with a base. Two planted bugs cover it |
| `TestRecoveryGivesUpOnADeadMergingNode` acknowledged the loss before its reads | `site recover` alone must end the hold |
| The simulation let a write take effect after `envelope_missing` | It must not, as after 404 |
| The models' random walks fell from 1,500 to 900, and from 30,000 to 25,000 | The former counts |

| Accepted | Reason |
| --- | --- |
| Simulation, `recordRemoval` | A shown step may be voided only while its row is kept after an undetected rollback, or the peer has restored it |
| `convergence` and the simulation accept `envelope_missing` | A 404 must be certain. Only for an envelope without a copy; `convergence` also needs a recorded loss of disks |
| `grantBothSites`, `TestFeedCursorFromBeforeARestoreIsRefused`, the tracker's tests | Without anchors the same faults reach the same assertions. `anchor_test.go` has those faults with anchors |
| `TestDecideChain` | Every former row remains. `FinalityUnlessVoided` replaces the flag whose own test was deleted |
| Model invariants 1, 2 and 6 | 6 is new. 1 and 2 excuse only an unnoticed rollback, a new fault, and 2 has lost an exception |
| `TestClientDropsStateOfReplacedWitness` | It waits where it polled once, but also checks a client without heartbeats |
| `voided_creates_test.go`, `TestDerivedWriteFailsOnABaseWhoseDamageWasUnknown` | Only the setup changed |
| `test/operator` repeats "is starting" | It always repeated a failed connection, which that answer replaces |
| `no_false_overload` counts bytes, and excuses a greedy tenant | Admission is by cost. That tenant's requests excuse no other 429 |
| A slowed node may answer `no_quorum`, have a wrong status, and count as down | Only that node, and until 3 s after the fault |
| The injector excuses a derived file whose base is lost | Never after `two_site`. It now uses the server's pack parser |
| Cleanup model: a derived file needs one usable copy, not a write quorum | Whole files are checked as before, except bases that the model has damaged |
| Deleted tests of shedding, upload budgets, the bulk window, chunks, payloads and the second multipart parser | Their code is gone, and its replacements have tests |
| Cleanup model: a base with a dependent is no leak | The dependent itself must be referenced or have one, so every chain ends at a reference |
| `TestArrivalTimeoutFollowsRecentWaits`, `TestPartnerRejectsWrongBytes`, the stream tests | As strict. The first also checks the new upper bound |

Three checks remain weaker:

- `TestWritesToACongestedNodeWaitForEarlierOnes` checks that writes wait, but not their order, since admission and sending are now two calls.
- `no_hang` skips a slowed node without any bound, because the fault also delays its clients. Nothing checks the limit of 4 s there.
- The pacer's limits for the added p99 rose from 13, 16 and 22 ms to 14, 20 and 33 ms, and one for the median from 10 to 13 ms. Its required share
  rose to 90%. That is a [chosen trade-off](file-backlog-pacing.md), which no requirement forces, and whose gain one real run did not confirm.

### A damaged replica is still merged last

If it alone has an acknowledged step, a deposed leader's step can be shown first, and the envelope then forks. Merging it first is no safer:
its salvaged rows include deleted ones, and it needs the intact replicas' steps and records of voided creates. The peer would have to hide
restored steps until the hold ends. That changes finality, so it needs the model first.

## Fourth review

A model that wrote none of them read these changes.

| Change | Verdict |
| --- | --- |
| `06fb2a8`, `mayBeTerminal` | Accepted. A revoked receipt gets what `mayExpire` gives an intact one, and needs a recorded loss. Without `expires_at` the purge still fails. Neither compares `expires_at` with the time of the purge |
| `872633e`, the time of a crash | Accepted. An unexpected exit still fails the run. An exit during the wait for the mutex is dated too early by at most that wait, which lengthens only that process's downtime |
| `07a878c`, the bulk send test | Stricter. Every 404 is still required, and the lists find a duplicate under any id. The false `envelope_missing` was fixed in the server. The expected id changed with an unreleased format |
| `4214d88` and `87fb8c6`: the models' walks, the simulation's `envelope_missing`, the hold after `site recover`, 422 for uploads | All four are stricter, and remove no assertion |
| `TestDegradedNodeIsUsedLast` | Accepted. It waits for a precondition, that no node is suspect, and expects the same nodes. The partner assertions are inside the retry, so they would miss a selection that is only sometimes wrong |

## Fifth review

A model that wrote none of them read these changes, and ran no test.

| Change | Verdict |
| --- | --- |
| `72aa6c8`, `site recover` | Accepted. The shared lock still excludes faults of whole sites. The 1 s for a startup allows an operator in more cases, but `convergence` already allows that after a lost disk, a restart and a possible grant. The seed was not rerun |
| `5d76918`, isolated faults | Accepted. No check changes, and the loss of a site needs the witness. The random series loses one state, which the scenario of `04d5fb0` covers |
| `2d0ad73`, a cut node beside a stopped one | Weaker, and accepted: one reachable node of three is no write quorum. The API does not define a partly reachable site, and the same commit added the documented limit. It also excuses 503, the status and a second envelope for a key, but no loss or handoff. Unlike for two stopped nodes, a cut that starts within 3 s after the restart counts |
| `6bca776`; the test in `3654ec5` | As strict. A benchmark's file is 60,000 bytes smaller, and an assertion has a message |
| `3654ec5`, feed cursors | Accepted. The condition for 400 is unchanged. A valid cursor beyond the mirror and the peer's report is retried until a probe renews the report, which needs no lease, or the peer counts as gone. It gets 503 only if neither precedes the timeout. With `disable_peer_lease`, a lost cursor beyond the peer's log gets 503 or other shards' events, not 400. The commit tests neither that option nor a valid cursor |
| `f9f5dad`, a slow voter | Accepted. It only delays a waiver, until at most 3 s after the start. Its test repeats the restart after an early waiver, and passes if the voter ever counts as down, so it can miss a regression under load |
