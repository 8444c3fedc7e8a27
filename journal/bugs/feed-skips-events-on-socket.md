# `feed --cursor-file` skipped events when its output was a socket

- **Id:** CL3. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** A Node.js parent died before it read a byte, and the next run delivered 0 of 100 events.
- **Cause:** `waitForDelivery` handled only files and FIFOs.
- **Fix:** For a socket it waits for an empty send queue, and then checks that the peer has not reset it.
- **Tests** (failed without the fix, pass with it): `TestCursorIsSavedOnlyAfterDelivery`.
- **Rerun:** The tester's case passes: 100 of 100 events.
- **Cost:** The feed waits for its reader. TCP shows only that the peer's host has the bytes, and a terminal shows nothing; neither was tested.
