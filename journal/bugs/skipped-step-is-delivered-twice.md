# PF11: the feed repeats a step that a doubtful takeover has skipped

**Found by** the developer of [NI1](recovered-step-is-delivered-twice.md), a model, by reading. Another model reproduced it in the simulation.

**Symptom.** A consumer reads a step and a later create of the same log, whose confirmations are still in flight. Both sites stop, and the one that had confirmed them returns first, on old disks that nothing detects, and takes over. The consumer gets the step again, with the same id.
A cursor that ends at the step gets 400 instead.

**Cause.** The `Takeover` voids the step and keeps the create, and the merge appends the step at a new position. No re-seeding tells the cursor that it has passed a lost row.

**Not fixed.** A cursor that passed the position before the removal equals one that passed it afterwards, so skipping the step would lose an event of the second. Each site would have to add the removed positions to every cursor that passes them,
and a cursor that lacks them for another reason would lose events.

**Test.** `TestStepThatADoubtfulTakeoverSkipsIsDeliveredOnce` is expected to fail.
