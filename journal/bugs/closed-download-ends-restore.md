# GX3: one download that ended early ended a restore

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** With every 100th download closed, 8 restores in a row restored none of 150 envelopes.

**Cause.** minio-go repeats a request only until its headers arrive, and a failed read was fatal.

**Fix.** A read continues at its offset. The object may have been replaced meanwhile, so bytes that fail their check after that count as [unreadable](unreadable-object-blocks-restore.md), not as proven damage. The finder's script passes.

**Tests.** `TestInterruptedDownloadsAreContinued`.

**Cost.** None.
