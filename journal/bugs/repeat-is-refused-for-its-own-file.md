# GS20: the repeat of a signature was refused for the file of its first attempt

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** After a 503 in a link cut, a signature with 17 MiB got 403 for good.

**Cause.** The first attempt's file had filled the allowance, and only a listed file was exempt.

**Fix.** For signatures, that of [GS3](purged-files-count-as-unreferenced.md). For an upload or a create, the meter is asked whether the allowance is full without the request's own files.

**Tried first.** Accepting every hash that the meter counts. A small file that had slipped in during the lag was then accepted for good, although other files filled the allowance; GS21's script noticed.

**Changed test.** `TestRenewedUploadCountsAgainstTheQuota` expected the refusal of such a repeat. It now shows that the renewed upload counts by the refusal of another file.

**Tests.** `TestListedFileAndRepeatedUploadAreAcceptedOverTheAllowance`. The finder's script passes.
