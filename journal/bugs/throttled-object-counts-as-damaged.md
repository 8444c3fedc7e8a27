# JB3: throttled objects counted as damaged

**Found by** an independent tester of backups, a model.

**Symptom.** S3 answered `SlowDown` for the prefix `envelopes/` for 15 s. `verify` reported 22 damaged objects, and `restore --all --skip-damaged --retry-timeout 2m` left out 20 intact envelopes.

**Cause.** One successful read of another object turned any failure into damage, before the retry timeout was used.

**Fix.** A transient failure is first repeated for the retry timeout. `SlowDown` and status 429 never count as damage. MinIO's `SlowDownRead` still does after that timeout, because it is the answer for an object that MinIO cannot reconstruct.

**Cost.** An object that the store answers with a lasting 5xx takes the retry timeout instead of 4 s. If a store answers `SlowDown` for a lost object, the commands fail until it is deleted.

**Test.** `TestTransientFailureOfOneObjectIsNoDamageBeforeTimeout`.
