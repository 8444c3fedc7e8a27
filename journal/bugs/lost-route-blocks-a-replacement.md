# HN3: a dead node was not replaced while its host had a lost route

**Found by** an independent tester of the fixes of the status, a model. The fix of HM6 had caused it.

**Symptom.** With three hosts of two nodes, one host could not reach the witness, and one of its nodes died. Its replicas stayed, and after a second death 49 of 80 signatures got 503.

**Cause.** Only the other node of that host could take them without giving a host a majority, and it was no candidate.

**Fix.** That of [HN1](lost-route-breaks-the-rack-spread.md). The finder's script passes.

**Test.** `TestFailedNodeIsReplacedOnItsHostWithALostRoute`.
