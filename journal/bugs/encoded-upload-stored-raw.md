# CL13: `POST /v1/files` stored an encoded or partial body as the file

- **Id:** CL13. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** It answered 201 under `Content-Encoding: gzip`, `Content-Range` and `multipart/mixed`.
- **Cause:** Only `multipart/form-data` was checked.
- **Fix:** All three get 400.
- **Tests** (failed without the fix, pass with it): `TestInputIsStoredAsGivenOrRefused/Form`.
- **Rerun:** There was no script.
- **Cost:** Such requests must drop the header.
