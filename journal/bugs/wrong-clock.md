# K18: one wrong clock expires envelopes, and leases outlive a suspension

**Found by** an acceptance test of `05315de`, by a model. Both faults were emulated.

**How it showed.** One wall clock that was a year ahead for 3 s expired envelopes for good. After the monotonic clock had stopped, 24 of 24 reads were stale.

**Cause.** A leader used its own wall clock, and leases only the monotonic one.

**Fix.** Step times follow the median of the cluster's clocks, and a lease ends by any of the machine's clocks. [Clocks](../clocks.md) has the options and costs.
A pause of [all clocks](all-clocks-stopped.md) remains, as a part of U4.

**Tests.** `TestWrongWallClockChangesNoStepTimeAndNoExpiry` and `TestLeasesDoNotSurviveSuspension`, which were not run on `05315de` again for this entry.
