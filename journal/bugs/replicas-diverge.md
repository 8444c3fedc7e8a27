# K19: replicas with different programs reach different seals

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** Two state machines with one different limit computed different seals, and neither halted.

**Cause.** Each replica validated commands with its own limits, and nothing compared the results.

**Fix.** Limits and rules follow the [cluster version](../cluster-version.md), and followers [compare a hash](../replica-comparison.md) of their writes with the leader's.

**Test.** `TestProgramWithAnotherRuleServesNoOtherSeal` and `TestProgramWithAnotherLimitComputesTheSameSeals` patch the present source, and so were not run on `05315de`.

**Cost.** A replica that differs stops.
