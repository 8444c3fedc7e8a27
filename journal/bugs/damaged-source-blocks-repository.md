# GB10: one changed bit in `source` made the whole repository unusable

**Found by** an independent tester of backups, a model.

**Symptom.** `restore --skip-damaged` restored none of 10 intact envelopes, and `run --repair` failed. `repository.json` had the same effect.

**Cause.** Each command returned the error of these two objects before it considered any flag, and neither had a copy.

**Fix.** The checkpoint has copies of the source, the id and the format version. A checkpoint that the key decrypts proves the location, so either damage is one problem that `--skip-damaged` passes. Any run replaces `source`. Only a repair replaces `repository.json`, whose absence may mean a wrong mount. A checkpoint of release 0.3 gives only the shard count. A run then requires that the repository has every seal key of the cluster, which is false for a restored one. The finder's script passes.

**The same mistake elsewhere.** One damaged seal key made every envelope that it had sealed unverifiable, so the checkpoint has a copy of each. A missing bundle of a purged envelope made `--skip-damaged` leave out its tombstone, and a missing former branch its current one. Both are restored now, unless `--purged-since` asks for that bundle.

**Tests.** `TestMissingSealKeyOrPurgedBundleCostsNothingElse`, `TestDamagedSourceOrDescriptorCostsNoEnvelope`, `TestRepositoryOfFirstFormatIsReadAndRaised`.

**Cost.** A repository that loses both `source` and `checkpoint` still cannot be read. One of release 0.3 whose source is damaged takes no further run after a rotation of the seal key.
