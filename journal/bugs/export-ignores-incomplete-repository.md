# GB15: an export of an incomplete repository wrote a subset and exited with 0

**Found by** an independent tester of backups, a model.

**Symptom.** After an interrupted first run, about 50 of 1,000 envelopes were exported without a warning.

**Cause.** Each reader had its own test for completeness, and that of `export` was empty.

**Fix.** `verify`, `restore` and `export` share one: unless the command names its envelopes, it reports a problem if no run has been complete. `prune` does not, so that erasure continues. The finder's script passes.

**Tests.** `TestEveryReaderRefusesRepositoryWithoutCompleteRun`.

**Cost.** `verify` fails during the first run.
