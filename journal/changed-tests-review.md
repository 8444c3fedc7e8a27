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
