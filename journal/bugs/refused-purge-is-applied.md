# A refused purge later deleted the sealed envelope

- **Id:** CL4. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** With one node paused, `purge` of an open envelope failed over and printed a plain 409. The envelope was sealed, and the resumed node then ran the abandoned DELETE.
- **Cause:** `PurgeEnvelope` dropped the outcome of its earlier attempts.
- **Fix:** It returns a `WriteError` with `IsOutcomeUnknown`, as does a refused operator's request after an unanswered attempt. The CLI reads the record first, and sends no DELETE for an open envelope.
- **Tests** (failed without the fix, pass with it): `TestRefusedPurgeReportsAnUnansweredAttempt`, `TestRefusedAdminWriteReportsAnUnansweredAttempt`, `TestInputIsStoredAsGivenOrRefused/PurgeOfOpenEnvelope`.
- **Rerun:** The tester's case passes: none of 18 refused purges was applied.
- **Cost:** One read per `purge`. A Go or HTTP caller can still send a DELETE for an open envelope, whose outcome may then be unknown.
