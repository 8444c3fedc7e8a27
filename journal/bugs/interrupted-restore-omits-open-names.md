# GB14: an interrupted restore added open envelopes that nothing named

**Found by** an independent tester of backups, a model.

**Symptom.** After SIGINT and a repeat, 147 to 403 of 3,000 open envelopes were in neither output.

**Cause.** The name followed the answer, but the cluster applies an import whose client has left. The repeat counted those as unchanged.

**Fix.** The name precedes the import, and an envelope whose name cannot be written is not imported. The repeat of an unfinished full restore also names each open envelope that the cluster already has, which covers a lost output and a restore that release 0.3 began. The finder's script passes.

**Tests.** `TestInterruptedRestoreNamesEveryOpenEnvelope`.

**Cost.** An envelope may be named although its import then fails. `restored_open` still counts only the imports that one command has seen succeed.
