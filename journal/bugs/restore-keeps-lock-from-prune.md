# GB23: a restore kept its lock from a waiting prune while it imported holds

**Found by** an independent tester of backups, a model.

**Symptom.** The prune waited for all of `--retry-timeout`, and failed.

**Cause.** Only the start of an envelope's job looked for a prune. The import of holds, a comparison of unchanged envelopes and the waits for `in_sync` and for space start none.

**Fix.** Runs and restores start an empty job every 250 ms, so the existing check runs every 2 s in every phase. The finder's script passes.

**Tests.** `TestRestoreYieldsToPruneWhileItImportsHolds`, `TestRestoreWaitsWhileOneSiteIsFull`.

**Cost.** One listing every 2 s.
