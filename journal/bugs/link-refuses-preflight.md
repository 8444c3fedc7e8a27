# GC14: A link refused the CORS preflight

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** A page of another origin could not request a suffix range or send `If-Range`.
- **Cause:** The route had no OPTIONS.
- **Fix:** OPTIONS of a valid link answers 204, and allows `Range`, `If-Range` and `If-None-Match`.
- **Tests** (failed without the fix, pass with it): `TestLinkAnswersAPreflight`.
- **Rerun of the tester's case:** A page of another origin can read the range.
- **Cost:** For an expired link, such a request fails in its preflight, so the page sees no status.
- **Rejected:** Answering without verifying the link failed `TestPortsRequireCredentials`.
