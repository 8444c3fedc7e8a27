# A reassignment of 70 bytes grew to 1 MB behind admission

- **Id:** CL11. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** 960 reassignments without a name, of parties with 1 MB names, took three nodes above 2 GiB.
- **Cause:** The name was copied when the command applied, after every size limit, and each copy decoded all earlier reassignments.
- **Fix:** Only a name of up to 1 KiB is kept; for a longer one the request gets 413. One step is decoded to find it.
- **Tests** (failed without the fix, pass with it): `TestReassignmentKeepsOnlyANameOfBoundedSize`.
- **Rerun:** The tester's case passes: all requests got 413, no node exceeded 2 GiB, and the other tenant had no failure.
- **Cost:** A name over 1 KiB must be sent again.
