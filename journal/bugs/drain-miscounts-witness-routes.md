# A drain counted the routes to the witness among running nodes only

FE3 and FE6, both remainders of N6. Found by an independent tester of the fence fixes, a model.

## FE3

**Symptom.** With b3 down and b2 cut from the witness, `site drain a` said "safe to stop". After the stop, b could not take over.

**Cause.** The drain asked that half of b's running nodes reach the witness. The witness needs half of all members.

**Fix.** `findTakeoverObstacle` counts as the witness does.

**Test.** `TestTakeoverNeedsHalfOfAllMembersToReachTheWitness` fails without the fix.

**Rerun.** The tester's script and its control pass (one run each).

**Cost.** None known.

## FE6

**Symptom.** For about 2 s after the witness had failed, `site drain` said "safe to stop".

**Cause.** The nodes reported the witness as reachable until five heartbeats were unanswered.

**Fix.** The status of a draining site makes each node of the other site call the witness. The drain also needs two safe statuses in a row, because concurrent
requests share one query, which may have begun before the command. Nodes of older releases still answer from their heartbeats.

**Test.** `TestDrainReportsAWitnessThatHasJustFailed` and `TestSiteDrainDoesNotTrustItsFirstStatus` fail without the fix.

**Cost.** A drain takes one more poll, about 0.3 s. The status of a draining site takes a round trip to the witness more, and 1 s just after that has failed.

## CM1: the same miscount in the automatic fence

Found by a model that read the code while it fixed FE3.

**Symptom.** With five nodes per site, b5 down and b3 and b4 cut from the witness, site a fenced itself after the loss of a1 and a2, although the witness heard only two of b's five members.

**Cause and fix.** `canTakeOver` counted running nodes only. It now uses `findTakeoverObstacle`.

**Test.** `TestAutomaticFenceCountsStoppedMembersOfThePeer` fails without the fix.

**Rerun.** On real processes, site a fenced itself without the fix, and was still active after 50 s with it (one run each).

**Cost.** None known. In that state site a serves the shards that have a quorum.
