# `UploadStream` ignored its context while `Read` blocked

- **Id:** CL2. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** With an idle pipe and a context of 1 s, the call had not returned after 20 s.
- **Cause:** Over HTTP/1.1, `RoundTrip` waits for its write loop, which was inside `Read`.
- **Fix:** For every streamed body, `RoundTrip` runs in a goroutine that the attempt leaves when its context ends.
- **Tests** (failed without the fix, pass with it): `TestCanceledUploadStreamReturnsWhileReadBlocks`.
- **Rerun:** The tester's case passes: it returned after 2.0 s.
- **Cost:** One goroutine per streamed attempt, which lasts until the blocked `Read` returns.
