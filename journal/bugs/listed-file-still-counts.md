# GS2: a listed file counted as unreferenced for 30 s more

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** The next signer got 403 until 28 s after the step that listed the only upload.

**Cause.** The meter learned of a step only through lookups, whose interval doubled up to 30 s.

**Fix.** That of [GS3](purged-files-count-as-unreferenced.md). A step at the other site is not reported to this site's meter, so a meter that refuses looks every upload up again when the tenant's usage has changed.

**Tests.** `TestUploadThatTheOtherSiteListsLateStopsCounting`. The finder's script passes.
