# GC11: `serafin sign` by address got 403 when signers raced

**Found by** an independent tester of the clients, a model.

**Symptom.** Over the quota, 4 of 6 parallel signers failed, but only if they were named by address.

**Cause.** After a version conflict the command uploaded its files without naming the envelope.

**Fix.** It names the envelope.

**Tests.** `TestUploadAfterAVersionConflictNamesItsEnvelope`. The finder's script passes.
