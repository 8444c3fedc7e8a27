# GB6: an export into a directory kept an outdated file

**Found by** an independent tester of backups, a model.

**Symptom.** The only file had version 1 without the signature. The command counted it as `unchanged`, and exited with 0.

**Cause.** Any file with the envelope's name counted as its export.

**Fix.** The existing file is verified. It is `unchanged` if it ends with the bundle's step, and is replaced atomically if the bundle has its last step. Any other file is kept and reported, because it may be the only copy of later steps. The finder's script passes.

**Tests.** `TestRepeatedExportReplacesOnlyEarlierVersions`.

**Cost.** A repeated export reads each existing file.
