# CI2: repair was starved while writes were late

**Found by** CI on f802fe7, on an overloaded machine: in `TestSecondFailuresDuringCatchUp` the site with the wiped node had `under_replicated` 18 after two minutes.

**Cause.** Repair paused for up to 1 s before each batch while the node or its source had late writes. Four groups are pulled at a time, so 1,024 groups
could take over four minutes, however small they were. Moves use the same code. The logs do not show the pauses, so this cause of the CI failure is inferred:
on two cores the unchanged test passed 3 of 3 runs.

**Fix.** The pause is [removed](../removed-features.md). Repair still sleeps for as long as each batch took, as in `05315de`.

**Test.** `TestRepairEndsWhileWritesAreLate` repairs 500 files. It times out after 60 s with the pause, and took 7 s without it.

**Cost.** Repair may copy a file that is still in a slow node's write queue. Not measured.
