# JB7: `backup verify` accepted an emptied repository

**Found by** an independent tester of backups, a model.

**Symptom.** With no object except `repository.json`, it printed "The repository is empty." and exited with 0.

**Cause.** A special case preceded the check for a complete run.

**Fix.** The special case is deleted.

**Cost.** `verify` fails between `init` and the first run.

**Test.** `TestVerifyFailsForEmptyRepository`.
