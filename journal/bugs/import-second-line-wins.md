# GC2: The second line of an identity was imported after an unfinished first

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** A link cut outlasted the retries of line 1. Line 2, with the same identity, was imported for good.
- **Cause:** A line waited for its predecessor, but took `unfinished` for a verdict.
- **Fix:** The run keeps the identities of its unfinished lines. A later line with such an identity is `unfinished` without a request, and does not count toward the eight that stop a run.
- **Tests** (failed without the fix, pass with it): `TestUnfinishedLineKeepsItsIdentity`.
- **Rerun of the tester's case:** Line 1 is imported.
- **Cost:** None. An import that release 0.3 stored this way shows as `changed` in a repeat; `idempotency_key` imports the right line as a new envelope.
