# U2: in_sync after truncated packs

**Found by** the CI run that refused the recovery work.

**Symptom.** A site whose packs were truncated sometimes reported `in_sync` without their files.

**Cause.** The replay of the write-ahead log extended a truncated pack again, which hid the truncation from the check of its length.

**Fix.** Made in `423ab7f`, in `pack/truncation.go`. It needed no further change.

**Rerun.** The subtest `truncated_packs` and the second test below each passed 10 of 10 runs on a busy machine.

**Tests.** `TestSiteThatLosesOnlyFilesFetchesThem`, `TestSiteFetchesFilesOfTruncatedPacksThatTheRedoExtends`.
