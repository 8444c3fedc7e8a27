# GB5: after a killed run, the hold of a purged envelope counted as damage

**Found by** an independent tester of backups, a model.

**Symptom.** A run was killed after it had stored a hold, which was then released, and its envelope purged. After two complete runs `verify`, `prune` and `restore` failed.

**Cause.** The next run records what a killed one has written only if a scan names it again, and a purge deletes the policy with its change row.

**Fix.** A purge proves that no hold was active, so the policy of an envelope with a tombstone is neither needed nor unexpected until that envelope is pruned. Only the verdict changes, so affected repositories need no repair. The finder's script passes.

**Tests.** `TestPolicyOfPurgedEnvelopeIsNeverDamage`.

**Cost.** None.
