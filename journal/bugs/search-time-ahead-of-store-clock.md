# PS4: after a kill, late copies withdrew no erasure watermark

**Found by** an independent tester of the fix of [PB3](erasure-status-ahead-of-disks.md), a model.

**Symptom.** Idle nodes finished a pass, and were killed and started. A returning node then gave them purged files, and was decommissioned. The erasure was reported while their disks had the bytes.

**Cause.** A repair withdraws the watermark only if it follows the stored search time. Both are times of the pack store's clock, which a crash sets back to its last record or checkpoint.

**Fix.** A start durably lowers the search time to the clock's time at the opening of the store. No earlier copy has a later time, so the restart itself causes no pass.

**Test.** `TestKillLeavesNoSearchTimeAheadOfTheStoreClock`, `TestRepairAfterAClockSetbackFollowsTheStoredSearch`.

**Cost.** One synced write at such a start.
