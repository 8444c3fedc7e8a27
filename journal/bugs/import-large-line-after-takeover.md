# GC5: A line with large files was never imported after a takeover

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** A line with 4.3 MB stayed `unfinished` in every run.
- **Cause:** The isolated site accepted the upload and refused the import, and the other site lacked the file.
- **Fix:** A file whose upload was `single_site` also travels in the import's request.
- **Tests** (failed without the fix, pass with it): `TestSingleSiteUploadTravelsWithItsImport`.
- **Rerun of the tester's case:** Both lines are imported.
- **Cost:** During an outage, large files are sent twice.
