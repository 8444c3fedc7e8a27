# HC3: The import stopped on HAProxy's 408

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** At 10 Mbit/s the import stopped after 277 of 1,000 lines.
- **Cause:** HAProxy answered 408 on a connection without a request. The client did not retry it, and the import took it for a refusal of all lines.
- **Fix:** The client retries 408. Only a refusal with one of the store's codes stops an import at once. HAProxy closes an unused connection silently.
- **Tests** (failed without the fix, pass with it): `TestRequestTimeoutOfAProxyIsRetried`, `TestRefusalOfAProxyDoesNotStopTheRun`.
- **Rerun of the tester's case:** All 1,000 lines in 42 s.
- **Cost:** None.
