# PF11: the feed repeats a step that a doubtful takeover has skipped

**Found by** the developer of [NI1](recovered-step-is-delivered-twice.md), a model, by reading. Another model reproduced it in the simulation.

**Symptom.** A consumer reads a step and a later create of the same log, whose confirmations are still in flight. Both sites stop, and the one that had confirmed them returns first, on old disks that nothing detects, and takes over. The consumer gets the step again, with the same id.
A cursor that ends at the step gets 400 instead.

**Cause.** The `Takeover` voids the step and keeps the create, and the merge appends the step at a new position. No re-seeding tells the cursor that it has passed a lost row.

**Not fixed.** A cursor that passed the position before the removal equals one that passed it afterwards, so skipping the step would lose an event of the second. Each site would have to add the removed positions to every cursor that passes them,
and a cursor that lacks them for another reason would lose events.

Two more designs were examined on paper, and neither was built.

| Design | Result |
| --- | --- |
| The merged step keeps its feed row at the original position | Its origin ingests the `Takeover` before the merge, and a cursor that passes the position meanwhile would lose the event. Withholding the later rows hides acknowledged creates for as long as the peer is gone. |
| Every cursor names the last `Takeover` that its issuer knew. A site that knows a later, doubtful one gives the cursor a lost range after that marker's argument. | No flaw was found, and a cursor without the field only gets the repeat. It changes the format and length of every cursor, and needs a proof of delivery as in NI1. This is the one to try. |

**Test.** `TestStepThatADoubtfulTakeoverSkipsIsDeliveredOnce` is expected to fail.
