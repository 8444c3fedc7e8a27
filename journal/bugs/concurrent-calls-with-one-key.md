# GE5: Two overlapping calls with one key made two envelopes

- **Found by:** an independent tester of edge cases between features, a model.
- **Symptom:** With `StrictAfterUnknownOutcome`, a second call that began while the first waited at site a reached site b without the header.
- **Cause:** `trackWrite` copied the earlier outcome at the start of a call, and published its own only at the end.
- **Fix:** Calls of one `Client` with one tenant, path and key or import identity run one at a time. A call whose context ends while it waits reports an unknown outcome.
- **Tests** (failed without the fix, pass with it): `TestConcurrentCallWithOneKeyReportsTheRunningAttempt`.
- **Rerun of the tester's case:** The key made one envelope.
- **Cost:** A second call cannot overtake a stalled first one.
