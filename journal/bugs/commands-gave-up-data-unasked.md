# FV1: three commands could give up data without a confirmation

**Found by** a review of the design by a model.

**Symptom.** Read, and then shown by the tests. Plain `site recover` on restored machines dropped their later steps. `site acknowledge-loss` deleted damaged replicas. `witness confirm-disk` accepted a restored machine, which can allow a second seal.

**Cause.** Each was also the routine command of a harmless case: a power loss, a report to clear, a restart.

**Fix.** Each refuses where it could lose data, and only there. `site recover` needs `--confirm-newest-disks` to trust disks that may be restored, which overrides no evidence of a loss. `acknowledge-loss` needs `--confirm-data-loss` while a running node keeps a damaged replica, and checks that before it clears a report. The witness now stamps its anchor, and `confirm-disk` needs `--confirm-newest-disks` after a reboot.

**Tests.** `TestRecoveryAfterAPowerLossNeedsTheStatementThatTheDisksAreTheNewest`, `TestRebootedWitnessNeedsTheStatementThatItsDiskIsTheNewest`, and `TestDamagedReplicasAreKeptWhileLossIsUnacknowledged`. There is no script.

**Cost.** Programs that follow the old runbook get 409, with the flag's name. A damaged replica on a node that is down during the acknowledgement is still deleted after its return and merge. A witness of release 0.1 is assumed to have its last disk, as the nodes are.
