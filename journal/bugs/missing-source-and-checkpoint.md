# HB5: without `source` and `checkpoint`, no command read the intact envelopes

**Found by** an independent tester of backups, a model. It is a remainder of GB10.

**Symptom.** `export --skip-damaged` wrote nothing, and `run --repair` failed. `repository.json` together with `checkpoint` had the same effect.

**Cause.** The shard count had only these two sources, and only the checkpoint could prove the key without `repository.json`.

**Fix.** The shard count is inferred: it is the count that maps the most ids to their directories, from up to 64 ids per shard. A small repository fits several counts, but each of them finds all its envelopes. The source or a seal key also proves the key, unless the descriptor names a later format. A repair needs a cluster whose shard count fits and that has exactly the stored seal keys. The earlier test for a subset accepted the original cluster for the repository of a cluster that was restored from it. The finder's script passes.

**Tests.** `TestEnvelopesAreReadWithoutSourceDescriptorAndCheckpoint`, `TestRepositoryOfRestoredClusterWithoutSourceRefusesOriginalCluster`.

**Cost.** Without `repository.json` and the checkpoint, the repository gets another id, so an unfinished `restore --all` needs `--abort` first. If the seal key was rotated after the last run, the repair is refused, and the cluster needs a new repository.
