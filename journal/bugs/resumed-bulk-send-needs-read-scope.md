# HC6: A failed `SendBulk` could not be resumed without the scope read

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** After `single_site` receipts and a failure, every repeat got 403.
- **Cause:** The repeat read the envelopes of the earlier receipts.
- **Fix:** After a 403 it requests those rows again with `strict`, which makes no duplicate.
- **Tests** (failed without the fix, pass with it): `TestBulkSendResumesWithoutTheScopeRead`.
- **Rerun of the tester's case:** A repeat reported all 20 rows.
- **Cost:** None.
