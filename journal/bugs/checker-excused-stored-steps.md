# FV3: `serafin check` could excuse a lost step, or hide a wait

**Found by** a review of weakened tests by a model.

**Symptom.** Read. After a fault of several disks, the checker excused any step that was first answered after a node's kill, and any step of a bulk void, although an intact disk had it. It also ran `site recover` while a shard merely waited for the witness or the link.

**Cause.** A search for the bytes of a request's id cannot tell the acknowledged step from an overwritten attempt, or one row's void from another's. So both were exempted.

**Fix.** The injector lists the hashes of the steps in a copy of each intact disk, including the live entries of its logs, and such a step is never excused. That uses the store's own reader, but only to withdraw an excuse. The random mode runs `site recover` only after 8 s of waiting without a fault of the witness or the link.

**Tests.** `TestDiskLossExcusesOnlyStepsWithoutCopy`, `TestStepsOfAKilledNodeAreListedByTheirHashes`. The exclusion of faults has no test of its own. There is no script.

**Cost.** One copy of each intact data directory per case.
