# A drain counted the routes to the witness among running nodes only

FE3 (fixed) and FE6 (open), both remainders of N6. Found by an independent tester of the fence fixes, a model.

**Symptom.** With b3 down and b2 cut from the witness, `site drain a` said "safe to stop". After the stop, b could not take over.

**Cause.** The drain asked that half of b's running nodes reach the witness. The witness needs half of all members.

**Fix.** `findTakeoverObstacle` counts as the witness does.

**Test.** `TestTakeoverNeedsHalfOfAllMembersToReachTheWitness` fails without the fix.

**Rerun.** The tester's script and its control pass (one run each).

**Cost.** None known.

**Open (FE6).** A drain just after the witness has failed approves on the cached reachability; 2 s later the tester saw it refuse. The effect is that of a witness
that fails just after the drain. `TestDrainReportsAWitnessThatHasJustFailed` is expected to fail. A fix needs a call to the witness, and was not tried.

**Suspected.** `canTakeOver`, which guards the automatic fence, also counts running nodes only. Read, not reproduced, not changed.
