# U3, RS1: machines that were restored or replaced whole were trusted

**Found by** models that tested and reviewed recovery. RS1 was found by a model that read the code while fixing U3.

## A lone site is restored with its anchor files

Site a holds a grant, is cut from the witness, is copied, seals envelopes, and is restored whole. It sealed them again with no operator command.
After a power loss at the moment of the copy, every disk and every observer would hold the same bytes. So any rule answers both cases alike, and the answer must be 503.

Dropping the exemption for a grant in `mayHaveUnobservedSteps` was not enough (RS1). The second seal also appeared:

- with site b running, whose counters and log show nothing of what a did alone;
- after `declare-destroyed b`;
- on private envelopes, which need no grant.

### The fix

A group whose disks *may lack their last writes* is confirmed unaided only if the peer's log and the witness exclude steps of its own.
Its private envelopes wait in any case. Two things prove the last writes: the final counter of a graceful stop, and an anchor file that was not restored. The anchor
now holds the kernel's boot id, its inode number and the time of its last write, which must match its change time.

| Alternative | Why not |
| --- | --- |
| Require an observed stop in all these cases | Kills and cuts alone would need an operator, even with both sites back. An observed kill also hides the last 100 ms. |
| Also drop the exemption for proven disks | Tried: a lone site then needed an operator after most kills, and `TestOldDiskWaitsForTheLateVoter` failed. It matters only if the anchor's file system is rolled back without a reboot, and then only delays the second seal until site b returns. |
| A second anchor in `/dev/shm` | Shared between users, often small, and never cleaned up after a kill. |

A final counter proves the end of a run, but not that no run followed. An independent tester of grants, a model, restored cold snapshots after both sites had
run while cut from the witness, and got second signatures (GR3). So rebooted machines also wait while the other site is silent, unless it is declared destroyed
or most of their own site has kept running: `TestMachinesRestoredToAGracefulStopSignNothingTwice`. A lone site that reboots whole thus needs that site or `site recover`.

An anchor of `fa3a08f` has no stamp, and counts as proven. Otherwise a stopped cluster with an open grant would need an operator after its upgrade.

A takeover by such a group used to drop a purge or a conflicting step that it may have confirmed and forgotten. It now applies the purge, and keeps the step as a fork.
That part reuses the rule for [possible loss](../doubtful-takeover.md), and was not reproduced on processes.

**Cost.** `site recover` is needed after every power loss of a site that runs alone, and after a kill of such a site if its configuration directories are read-only.
A site that returns from a power loss waits for the witness, unless the other site has taken over.

**Tests.** `test/recovery/restored_machines_test.go`. Its three cases of RS1 had 45 to 1,630 violations without the fix. The recovery model has the mutation `restored-machine-is-trusted`.

## An isolated site is replaced

Site a creates an envelope while cut from both others, and starts again without disks and anchors. It was rebuilt unaided, and a repeat made a second envelope.

If two nodes have neither a disk nor an anchor, the bootstrap now waits for the disks,
`declare-destroyed` or `site recover`, which reports possible loss. A wiped site keeps its anchors, and is rebuilt unaided as before.
The first fix exempted an observed stop. An independent tester of grants, a model, then started the site again in isolation before replacing it (GR4).

**Cost.** A site that was in sync and burned down needs one of the two commands, as the runbook already told.

**Tests.** `TestIsolatedSiteReplacedWithoutAnchorsMakesNoSecondEnvelope`, `TestReplacedMachinesNeedTheOperator`.

## Both sites are restored, and the witness starts late (DR1)

**Found by** a model that checked the arguments below. Both sites were stopped gracefully, copied, run, and restored. They started before the witness, and sealed envelopes twice: 7,325 violations.

**Cause.** Each restored site held the other's final counters, so they confirmed each other. Only the path for a power loss waited for the witness, which had seen the later run.

**Fix.** Machines whose anchors may be copies accept no unconfirmed or empty peer as proof until the witness has compared their counters. The rule only withholds trust, and the recovery model does not have it.

**Cost.** A cluster that reboots whole needs the witness or `site recover`.

**Tests.** `TestBothSitesRestoredToAGracefulStopWaitForTheWitness`, which fails without the fix, and `TestRebootedSitesConfirmEachOtherOnlyAfterTheWitnessHasAnswered`.

## A running node is restored with its memory (DR2)

**Found by** the same model, by reading. A checked node ignored its observers' answers, even one with a higher counter of its own run.

**Fix.** Such an answer, or one with a later run, marks the disk as an old copy and stops the node. Its next start follows the rules for old disks. The check costs no message.

**Test.** `TestNodeThatIsRestoredWithItsMemoryStopsAndRestartsAsBehind` lowers the counter under a real tracker. No process was restored with its memory.

**A counter that has caught up.** The node escaped if its new writes had passed the observed counter before its next publication. From cluster version 4 a publication carries a marker: a sequence number,
and the time of its first use. The observer echoes the first marker with the highest number, and only that echo advances the number. So a restored node cannot catch up, even if replies are lost.
It costs no message, and about 25 bytes per publication and answer. `TestNodeThatIsRestoredWithItsMemoryStopsAfterItsCounterHasCaughtUp` fails without markers.
`internal/evidence/markers_test.go` also checks that reordering, restarts and an old observer stop no node. If the original sent only a marker that was already in flight at the copy, only the counters can tell.

**In each request.** From cluster version 6, every [freshness round](../freshness-rounds.md) carries the marker, and each reply has its echo and the counter that the other node has last heard. A node that has served a request
since the copy therefore completes no further round while most of its site is not restored, and stops. So does one whose later writes were published to a node that answers.
`TestNodeThatIsRestoredWithItsMemoryCompletesNoFreshnessRound` shows both under a real tracker. No process was restored with its memory.

**A restored majority** confirms itself. An earlier argument said that a rule which withholds the answer would also do so in a link cut without the witness. A model that did not write it checked it:
that holds only for a site that is known to be isolated. So the [outside round](time-after-suspension.md#the-outside-round) carries the marker and the counter too, and a node that it convicts answers nothing and stops.
`TestSiteThatIsRestoredWithItsMemoryCompletesNoOutsideRound` shows that under a real tracker.

Such a node would also reuse the numbers of its holds' placements, so a `PUT` could count as the repeat of a released one, and get 204. That was found by reading. Every write other than a step or an upload
now waits for the round before it begins: `TestOnlyALocalReadWithALongLivedTokenPrecedesTheOutsideRound`.

**What remains.**

- A restored site that reaches neither the other site nor the witness. It has the memory and messages of an isolated site, which must accept creates.
- Downloads, session reads and other local reads with a long-lived token start a round every 100 ms, but do not wait for it. They can be stale until that round ends.
- The replicas of a restored minority answer the calls of other nodes, which pass no round at the restored node, until an observer first replies. The argument does not cover this.
  A round before each such call would cover it, at a round trip inside the site for every Raft message, and was not tried. `TestNodeThatIsRestoredWithItsMemoryIsNotCurrentBeforeAnObserverAnswers` is expected to fail.

A copy of a node that starts beside the original, and reaches an observer but [not the original](stale-clone-stops-the-original.md), publishes a later run. The original then stops, and restarts as an old disk. That is kept: the observer
sees the same after a restore to before a restart, and the copy may have voted under the node's id.

## What no rule can fix

Each case has a harmless twin that leaves the same state in every reachable process. A rule sees only that state, so it answers both alike.

| Case | Twin | Why no process can hold evidence | What 503 would mean for the twin |
| --- | --- | --- | --- |
| `site recover` while the newest disks are unmounted | Those disks are destroyed | The store does know that steps are missing, and answers 503 until the command. Nothing that runs can know whether a disk still exists. | The shard never serves again. The command now needs a [confirmation](../recovery-confirmation.md). |
| Both sites are restored whole, and the witness has heard nothing later, has lost its disk or is restored too | All stopped at the time of the copy | Every process that received a message after that time has forgotten it. | No cluster restarts unaided, and the operator has no evidence either. |
| A site creates envelopes while cut from both others, and is restored whole to before the cut | It lost power at the time of the copy | No message left the site, and promise A2 forbids waiting for one. The others saw the same silence. | Each power loss of a site needs an operator, against B7 and A7. |
| A lone site is cut from the witness, and then restored with its memory, or its anchors' file system is rolled back without a reboot | It was paused, or killed, at the time of the copy | No message left the site, and the copy includes the stamp. A jump of the wall clock occurs in both. | A grant ends whenever the witness is out of reach, or the lone site restarts. |

In the first case the witness could list the envelopes that went on, so that only those stay at 503. That list is complete only if each step under a grant waits for the witness, which has the cost of the last row.
The store names the nodes before the command, reports the loss after it, and keeps both seals as a fork when a disk returns: `TestRecoveryWithoutUnmountedDisksReportsTheLossAndKeepsBothSeals`.
Such a list in the anchor files would narrow the case to machines that lose those too. It was not tried: it needs a write per step, and a new replicated state that both sites obey.

An anchor of `fa3a08f` has no stamp, so the restore of a snapshot from before the upgrade is trusted unless an observer that was not restored objects.

### A second check of these arguments

A model that did not write them has checked the table, and found that its third row claimed too much. The twin lost power *at the time of the copy*, so the two are equal only if nobody has heard the site since.
But the observers compared only counters, and an idle node wrote nothing for up to an hour. A copy from any time in that hour passed, and a complete list lacked the envelope.

**Fix.** A checked disk without writes now raises its counter within 60 s: `TestIdleSiteThatIsRestoredToLongBeforeItsCutNoticesItsLoss`. The same holds for both sites beside a witness that was not restored.
It costs one small write and its publications per idle node and minute. An idle site that is restored whole now needs `--confirm-data-loss`, like a busy one.

These cases remain.

| Case | Why |
| --- | --- |
| The copy of an isolated site has the last write that another process has seen: it is from the last 100 ms before the cut, or from the last minute if the site was idle. | The twin of row 3. A shorter interval only narrows the minute. |
| Every process that saw a later write is restored too, or has lost its disk. | No reachable process differs from one after a stop at the time of the copy. |
| A lone site without the witness is restored with its memory, or its file systems are rolled back without a reboot. | The twin of row 4. |

A list of envelopes at the witness helps in none of them, since the witness hears nothing in the first and last, and forgets in the second. A list in the anchor files is restored with them.

Two tests of U3's restores without a trace are expected to fail: `TestRestoreOfAllProcessesRepeatsNoVersion` and `TestIsolatedSiteThatIsRestoredToBeforeItsCutNoticesItsLoss`.
