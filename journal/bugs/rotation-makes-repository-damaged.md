# JB2: a seal key rotation made a repository damaged for a running reader

**Found by** an independent tester of backups, a model.

**Symptom.** The key was rotated during `verify`, `export` or `restore`, an envelope completed, and a run stored it. The readers reported "unknown seal key", and `restore --skip-damaged` ended without the envelope.

**Cause.** The readers read the seal keys once, before the envelopes.

**Fix.** The read of a bundle with an unknown key reads the repository's keys again. An export includes the new key, and a restore imports it before the envelope.

**Cost.** One more read of the keys for each such bundle.

**Test.** `TestReadersFollowASealKeyRotation`.
