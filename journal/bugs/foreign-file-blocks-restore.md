# GX6: a foreign file in `seal-keys/` made three commands refuse an intact repository

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** With `.DS_Store` in each directory, `restore`, `export` and `prune` failed, and `unfinished-run` stayed for good.

**Cause.** The listings of seal keys, locks and segments took every name. A foreign name under `inventory/` was even erased as a prefix, which could delete live segments.

**Fix.** These listings skip each name that no command writes. Only `verify` reports it. The finder's script passes.

**Tests.** `TestForeignFilesStopOnlyVerify`.

**Cost.** None.
