# GC12: The dry run called a line changed that the import accepts

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** Two lines that differed only in `"role": "signer"` gave `changed` and exit status 2.
- **Cause:** The command compared the hashes of its own JSON, in which defaults are not normalized.
- **Fix:** The server's dry run returns the request's fingerprint, and the command compares that.
- **Tests** (failed without the fix, pass with it): `TestCommandsUnderUnusualSettings`.
- **Rerun of the tester's case:** The dry run predicted the import.
- **Cost:** Nodes of release 0.3 send no fingerprint, so the old comparison applies to their answers.
