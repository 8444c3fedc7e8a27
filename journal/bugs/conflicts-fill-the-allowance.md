# GC7: a tenant's own `replaces` conflicts stopped its signers

**Found by** an independent tester of the clients, a model.

**Symptom.** Over the quota, 8 of 10 parallel signers got a final 403 after 17 conflicts.

**Cause.** No step lists a version that lost a race, and each counted against the allowance of actions for the grace period.

**Fix.** That of [GS3](purged-files-count-as-unreferenced.md).

**Tests.** `TestUnlistedFilesOfAnOpenEnvelopeRefuseNoSigner`. The finder's script passes.
