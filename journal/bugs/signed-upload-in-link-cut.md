# GC13: An upload for an envelope of the other site was useless in a link cut

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** `UploadFileForEnvelope` succeeded at site a, and the action at the home, site b, failed for 30 s.
- **Cause:** The file was only at the preferred site.
- **Fix:** After a `single_site` receipt the call also sends the file to a healthy node of the other site, and ignores a failure. The commands first kept such a file inline, which caused HE2.
- **Tests** (failed without the fix, pass with it): `TestSingleSiteUploadForAnEnvelopeReachesBothSites`.
- **Rerun of the tester's case:** The signature succeeded.
- **Cost:** Such a file is sent twice. Plain `UploadFile` still stores at one site.
- **Rejected:** Remembering the upload for a later call would read the caller's content after the call has returned.
