# Z3: a restored disk's create was merged before the record of its withdrawal (model only)

**Found by** a long search of the recovery model, in the scenario `1 fault`.

**How it showed.** Both sites append a create with one key. Site a copies its disks, withdraws its create, detaches and gets a grant. Two disks are then restored, and the current one is quarantined.
After the recovery the key has two envelopes, although the current disk proves the withdrawal.

**Cause,** in the code and not the model. Sources are merged by descending Raft term, and the cold start gave the restored disks the later term. The lost grant is reported as possible loss,
so their tentative create counted as possibly acknowledged. `NeedsVoidedCreates` fetched the other sources' records first only if the restored group had also detached.

**Fix.** It now does so for every source that was unconfirmed or had a defect. A source that proves its create final still overrides the record.

**Tests.** CI's 1,500 walks of `1 fault` miss the trace, which starts with five specific actions. The scenario `withdrawn create` starts its walks after those.
`TestDefaultWalksFindARestoredWithdrawnCreate` requires that 1,500 of them find the violation under the old rule.

**Other results of 60,000 walks per scenario** (seed 2). `1 fault`, `2 faults`, `rollback` and `anchors` had no violation.

- Invariant 9 counted a create that a restore without any trace had undone. That was an error of the model, which now counts only steps of which a copy exists.
- Three faults break invariant 4 ([RV1](forgotten-reseed-voids-step.md)).
