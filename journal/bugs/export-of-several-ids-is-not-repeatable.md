# JK4: an export of several ids could not be repeated

**Found by** an independent tester of backups, a model. Another model reproduced it in a test.

**Symptom.** The repeat of an interrupted `export --envelope A --envelope B` failed at the first file that existed.

**Cause.** Only an export of a tenant or of all envelopes looked at existing files.

**Fix.** An intact export with the same last step counts as `unchanged`. Any other file is still refused.

**Cost.** None.

**Test.** `TestExportOfSeveralEnvelopesCanBeRepeated`.
