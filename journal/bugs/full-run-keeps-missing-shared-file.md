# GB7: `run --full` did not replace a deleted shared file

**Found by** an independent tester of backups, a model.

**Symptom.** The run printed `20 unchanged` and was complete, but none of the 20 envelopes could be restored.

**Cause.** The comparison covered only `envelopes/` and `policies/`.

**Fix.** A full run merges the recorded references with the listing of `roots/`. For each that lacks its object or its content, it stores what the envelope's bundles need. If the cluster cannot serve the file of a live envelope, the run is incomplete. The finder's script passes.

**Tests.** `TestFullRunReplacesDeletedSharedFile`.

**Cost.** One listing of `roots/`, and one of each pruned envelope that had a shared file.
