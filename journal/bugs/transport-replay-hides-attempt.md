# A replay by net/http hid an attempt that took effect

- **Id:** CL1. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** A signature sealed the envelope, its reused connection broke, and the client reported the repeat's 401 as definite.
- **Cause:** `http.Transport` sends a request with `Idempotency-Key` again inside one `RoundTrip`.
- **Fix:** A second connection in one attempt counts as an unknown outcome at that site, also for `Serafin-Tried-Other-Site`.
- **Tests** (failed without the fix, pass with it): `TestTransportReplayHasAnUnknownOutcome`.
- **Rerun:** The tester's case passes: the error has the unknown outcome and the key.
- **Cost:** A replay after a closed idle connection also counts, although the node never read the first request.
