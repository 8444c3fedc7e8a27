# GC10: The import called valid lines invalid when it ran out of descriptors

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** Under `ulimit -n 1024`, about 430 of 600 valid lines were `invalid`, with exit status 2.
- **Cause:** The bound of 2,048 open files ignored the limit, and every local error counted as `invalid`.
- **Fix:** Open documents and lines in progress are each bounded by a quarter of the limit. A system error is `unfinished` unless the path explains it.
- **Tests** (failed without the fix, pass with it): `TestFailureOfThisMachineIsNoVerdict`, `TestCommandsUnderUnusualSettings`.
- **Rerun of the tester's case:** No valid line is invalid.
- **Cost:** Less concurrency under a limit below 8,192.
