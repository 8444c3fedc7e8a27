# GS10: beyond 16,384 uploads, listed files counted for the grace period

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** A migration uploaded 17,000 files and then listed them all. Further uploads got 403.

**Cause.** The meter replaced the oldest uploads by their sum, which no lookup could release.

**Fix.** The meter merges pairs: one upload, drawn in proportion to its size, carries both sizes. The sum is exact while none is listed, and 0 once all are.

**Rejected.** Forgetting the smallest uploads: under a quota of 1 TB, files of 1 MB would never have filled it.

**Tests.** `TestMeterReleasesMoreListedUploadsThanItKeeps`. The finder's script passes.
