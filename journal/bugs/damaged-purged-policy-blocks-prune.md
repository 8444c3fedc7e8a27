# GB11: a damaged hold of a purged envelope blocked every prune

**Found by** an independent tester of backups, a model.

**Symptom.** One bit changed in such an object. `run --repair` exited with 0, and `prune` and `verify` kept failing.

**Cause.** A repair read only what the cluster lists, and a prune verified all policies before it deleted any.

**Fix.** That policy is [not needed](killed-run-leaves-unrecorded-policy.md), so its damage is ignored and `prune` deletes it. A repair also reads the policies, tombstones, bundles and shared files that the cluster lacks, and reports the damaged ones. It keeps them, because a part may be readable. The finder's script passes.

**Tests.** `TestPolicyOfPurgedEnvelopeIsNeverDamage`, `TestRepairReportsDamagedBundleOfPurgedEnvelope`.

**Cost.** A repair reads each policy twice, and each tombstone.
