# FN1: an old replica restores a withdrawn create after its site is lost (model only)

**Found by** two long searches of the recovery model. It has not been shown on processes. The model of `fa3a08f` has the second counterexample too.

**How it showed.** Invariant 6 fails in the scenario `2 faults`.

1. Both sites append a create with one key. One of them copies a disk, and then withdraws its create.
2. Before the peer has mirrored that, this site detaches, gets a grant, quarantines the old copy, and loses two or three current disks.
3. It is seeded, with a report of possible loss. The merge restores the withdrawn create as a second envelope.

## One current disk remains: fixed

**Cause.** That disk had the withdrawal only in its Raft log. The merge ignored it, because logged commands may be uncommitted.

**Fix.** A grant that follows the withdrawal in that log proves it committed, since a leader asks for a grant only after its `Detach` has applied. It costs nothing.

**Tests.** `TestLoggedWithdrawalBeforeAGrantBarsAnOlderDisk` replays the trace, and `TestLoggedGrantProvesAnEarlierWithdrawalCommitted` covers the real replica. Both fail without the fix.

## No disk proves the withdrawal: not fixable

Leave the withdrawal out of the trace. The `Detach` then keeps the create, and the client gets a receipt. After the loss, the peer, the witness and the old disk hold the same state in both histories.
So a rule that drops the withdrawn create also deletes the last copy of an acknowledged envelope. Answering 503 would only pass the choice to an operator, who has no more evidence.
The same holds if the remaining disk has the withdrawal but not the grant: another leader may have discarded that command.

The merge keeps the envelope and reports possible loss. Nothing is lost, and the result equals that of one key accepted at both sites during a cut.

**Tests.** `TestDestroyedWithdrawalLeavesTheStateOfAnAcknowledgedCreate` runs both histories and requires equal states. `TestCreateWhoseWithdrawalWasDestroyedIsNotRestored` is expected to fail.
Invariant 6 is unchanged, so a long search can still report this trace.

## A second check

A model that did not write the argument has checked it. It holds whenever no confirmation that lists the withdrawal has reached the peer.

It does not cover a trace that the check replayed in the model: that confirmation arrives, and the disks are lost before the peer's mirror has committed the voided create. The create is restored there too.
The peer's leader then differs from its twin, but only in memory, and normally for the one commit that records the create as voided. It was longer if the mirror waited for a file.

| Option | Verdict on paper |
| --- | --- |
| Give no receipt for the winning create until the withdrawal is mirrored | It removes no duplicate. In the same schedules the peer detaches, keeps its create and acknowledges it, and the merge sees the same. |
| Commit the withdrawn positions of a confirmation, and let the merge drop those creates | A position names no create, because a group on old disks uses it again. The merge could then delete the last copy of an acknowledged envelope. |
| Send each withdrawn create's key and time with the confirmation, and commit those ahead of the mirror | Built, see below. It shortens only the wait for a file to one commit, and leaves the rest of the bug. |

## The mirror waits for a file: narrowed

**Fix.** From cluster version 6, a confirmed group's report lists the key and time of its first 64 withdrawn creates that the peer has not passed. A peer whose mirror cannot advance commits their rows in an `Ingest` without records.
That command also raises `DiscardPosition`, as the mirror does, which the option on paper had left out. A comparison thereby detects an origin whose old disks lack the withdrawal.

**Tests.** `TestWithdrawalRecordedAheadOfTheMirrorBarsAnOlderDisk` is the expected failure's trace with that one action added. `TestInvariantsHoldWithReportedWithdrawals` searches from it, and
`TestWithdrawalIsRecordedWhileTheMirrorWaitsForAFile` runs two real leaders. It was not run on processes.
The model has the action only in these tests. With it in every scenario, the invariants held, but `TestDefaultWalksFindARestoredWithdrawnCreate` no longer found its mutation.

**Cost.** Until the peer has passed a withdrawn create, each message between the two leaders is about 45 bytes longer for it. A waiting mirror commits one more command per batch of withdrawals.

**What remains.** No report has reached the peer, the peer's leader has not committed it, or the withdrawal is behind 64 others.
