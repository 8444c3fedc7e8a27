# `feed --follow` never failed behind a gateway with dead nodes

- **Id:** CL5. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** HAProxy answered 503 after 3 s, and the command still ran after 120 s.
- **Cause:** Any response, a gateway's 503 included, counted as proof of a healthy long poll.
- **Fix:** Only a status below 500 counts.
- **Tests** (failed without the fix, pass with it): `TestSlowGatewayErrorsDoNotRestartTheRetryTimeout`.
- **Rerun:** The tester's case passes: exit 1 after 32 s.
- **Cost:** Interrupted long polls at a node that is not ready use up the retry timeout.
