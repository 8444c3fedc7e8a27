# The work on release 0.4

Independent testers, all models, first tried to break release 0.3. Each bug has a row in [bugs](bugs.md). This entry has what belongs to no single bug.

## Fixes cause bugs

A new tester read each group of fixes and ran it against release 0.3. Of their 32 finds, 25 were caused by a fix, and three of them lost data (HB1, HB2, HL1).
They had two shapes:

- An error was dropped because "it was reported earlier", or doubt was turned into acceptance, and a second fault reached that path (HB1, HB2, HQ1, HQ3, HF3).
- A new rule was tested with one fault, and needed two, or a node of the older release (HR1, HR2, HF5, HE2).

In HL1 to HL3 the fix's own test asserted the new bug, and the history checker had copied the rule. Only a tester who started from the promises saw them.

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

## Cost

`serafin bench --rate 3000 --duration 12s` on a local cluster of 2 x 3 nodes, on an otherwise idle machine with 32 cores. Three runs of each commit alternated.

| | `d58896e5` | `1299c845` |
| --- | --- | --- |
| Stage `admission` of a signature, which now has the freshness round: p50; p99 | 0.0 ms; 0.0 ms | 1.4 to 1.5 ms; 4.1 to 4.7 ms |
| Stage `confirmation`, p50 | 34.6 to 35.1 ms | 35.1 to 35.6 ms |
| CPU of the whole run, with the generator | 191 to 196 s | 210 to 213 s |

## Suspected

Unless it says otherwise, each comes from reading, and has neither an id nor a test.

### Loss or wrong answer

- A follower records a detachment in its anchor when it applies the first entry, not when it stores it. Wiped in between, it still counts as complete.
- The anchor file is sparse, so a full configuration volume can fail the first `RecordDetachment`.
- A damaged replica on a node that is down during `acknowledge-loss` is deleted later, without the confirmation.
- `recreateShard` drops the former voters if any replica of the peer says "declared destroyed", also a stale one.
- Two live witnesses, as after a change of a DNS name, can both hear both sites. HM1's fix needs a node that has talked to both.
- `declare-destroyed` also accepts, and does not print, lost files that the declaration did not cause.
- A node that is restored with its memory reuses placement numbers, so a hold's `PUT` can get 204 and change nothing.
- `tenant set` can answer 409 after its policy was applied. With a full spool, a refused retry overwrites the audit outcome `unknown`.
- A restart with another `endpoint` switches the archive's store without an attach. Below version 6, a rebuilt site can attach an abandoned location.
- `--purged-since` does not correct the time of a tombstone of release 0.3 (GB21).
- A node that receives a pinned, purged file after its own search keeps it until its next pass, while no erasure is shown.
- A node without a quorum checks the token first, so one of a key that it has missed gets a final 401.
- GF9 after several lost disks in a cut and the other site's loss, and GF10 with a suspended machine or one delayed connection.
- `endQuorumFence` makes a drained site active.
- `internal/cli/backup/location.go` uses `filepath.Abs`, as GC8 did.

### Waits and limits

- Run: with exactly half of a site down and the other site lost, the site passes `/readyz` and serves nothing, with no finding. Release 0.3 serves nothing either.
- Run: after a disk of a lost history returns, one shard stayed `under_replicated` for over 60 s, in 5 of 7 runs, and in 1 of 4 on release 0.3.
- Run once, under load: an erasure pass with an archive took 6.3 s, against 0.7 s in release 0.3.
- `site fence` does not check the other site's shard quorums, and `site drain` ignores its shards in doubt. The re-creation and the growth of a group still ignore nodes with a lost route, as in HN1.
- While any node is full, a restore waits without a timeout for an unrelated outage. If the second upload of GC13's fix fails in a cut, the command does not send the file again.
- A bulk void stores its metadata on each row, without the bulk send's limit. A forwarded batch has no limit in bytes.
- At a load average above 500 on 32 cores, with stalled disks, about a dozen process tests timed out. Two ended with needless forks, probably U4.

### Not measured

The freshness round ran at 2 x 40 nodes only in virtual time. The rates of cleanup, erasure and the archive were not measured again.
