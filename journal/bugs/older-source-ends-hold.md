# PL2: in the model, the merge of an older replica ends the hold while the newer one is down (open)

**Found by** the recovery model, in walks with two faults that start after a private create. It was not reproduced in virtual time or on processes, so the model may be at fault.

**How it showed.** Site b creates an envelope in isolation, quarantines a damaged replica, and acknowledges a further step. It then loses two disks and quarantines the third, whose node stops.
The group is seeded and merges the damaged replica. With partial trust it ends its hold, and reads the envelope without the step, which violates invariant 2.

**Cause.** Not confirmed. The hold waits only for down nodes in `Recovery.SourceNodes`, and this node stopped before the seeding. `State.IsInDoubt` covers a restored birth only during a hold.

**Test.** `TestMergeOfAnOlderSourceKeepsTheHoldForADownNode` replays the trace, and is expected to fail.

**Left to try.** Reproduce it in virtual time. Keep restored births of this origin in doubt while the shard awaits its former voters.
