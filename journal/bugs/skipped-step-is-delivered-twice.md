# PF11, QN1, QZ4 and QX1: the feed repeats a step that a doubtful takeover has skipped

**Found by** the developer of [NI1](recovered-step-is-delivered-twice.md), a model, by reading. Another model reproduced it in the simulation. The developer of the fix, a model, found QX1 by reading.

**Symptom.** A consumer reads a step and a later create of the same log, whose confirmations are still in flight. Both sites stop, and the one that had confirmed them returns first, on old disks that nothing detects, and takes over. The consumer got the step again, with the same id.
A cursor that ends at the step gets 400 instead, as the manual allows.

**Cause.** The `Takeover` voids the step and keeps the create, and the merge appends the step at a new position. A cursor that had passed the position before the removal equalled one that passed it afterwards.

**Fix.** Each site records the position in the command that voids or skips the step. A cursor that has yet to pass a recorded position gets it in its *voided range*, and so does `cursor=now`.
A cursor that has passed the position outside that range has delivered the step, and skips the merged one, unless the step is newer than the cursor's last event of that log.

A site that passes a position without recording it would make its peer skip an undelivered event. So a flag in the `Takeover` decides for both sites, and is set from cluster version 6. A re-seeding copies the records.

**Cost.** One permanent row for each such step. The cursors of its tenant that had not passed it keep one more range for that shard, of about 10 characters. No other cursor changes, except that
the shard of a range is now relative to the previous one, which keeps four ranges within 80 characters.

**QN1,** found by an independent tester of this fix, a model, on processes; it is a bug of NI1's fix. A consumer paused between a kept create and the merged step, and both sites then lost two of three disks.
Its lost range counted the voided position as delivered, so it never got the step. Such a cursor now gets 400 for a step whose position is in both ranges.
The first fix delivered those steps, and the next tester showed that it repeated the kept creates between the voided positions (QZ4). `TestLostRangeSkipsNoStepWhosePositionWasPassedAfterItsVoiding` fails without that, and both finders' scripts pass.
A takeover before cluster version 6 records no positions, so by reading that loss remains for a consumer that pauses across the upgrade. It counts as part of QX1.

**What remains (QX1).** These cases still repeat the step, with one id:

- A cursor has one voided range per log. If it has one from an earlier takeover, and has delivered only some of the steps of a second, the range grows over those. A range per takeover would have no bound on its length.
- A cursor ends at the step, and its tenant has no earlier event in that log since the last re-seeding. It moves back and passes the position again. This case was found by reading and has no test.
- The takeover precedes cluster version 6, or the step had been restored before.

A voided range for both logs, beside the other three in every shard, would take 86 characters per shard. The voided range of `cursor=now` and the copy of the records in a re-seeding have no test, but ran on processes.

**Designs that were not built.**

| Design | Result |
| --- | --- |
| The merged step keeps its feed row at the original position | Its origin ingests the `Takeover` before the merge, and a cursor that passes the position meanwhile would lose the event. Withholding the later rows hides acknowledged creates for as long as the peer is gone. |
| Every cursor names the last `Takeover` that its issuer knew | It carries the same information, but lengthens the cursors of all tenants. |

**Tests.** `TestStepThatADoubtfulTakeoverSkipsIsDeliveredOnce`, `TestVoidedStepIsSkippedOnlyIfTheCursorHasDeliveredIt`. The simulation's consumer now sends times, and fails on a skipped event that it has not received.
`TestStepThatASecondDoubtfulTakeoverSkipsIsDeliveredOnce` is expected to fail.
