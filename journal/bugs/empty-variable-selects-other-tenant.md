# HC5: An empty `SERAFIN_TOKEN` selected another tenant

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** With an empty variable, `serafin send` created the envelope for the cluster file's only tenant.
- **Cause:** `os.Getenv` does not tell empty from unset.
- **Fix:** An empty value is an error for each connection variable that would be used, including the operator's token.
- **Tests** (failed without the fix, pass with it): `TestCommandsUnderUnusualSettings`.
- **Rerun of the tester's case:** Exit status 1, and the other tenant has no envelope.
- **Cost:** A script that clears a variable with `NAME=` must unset it.
