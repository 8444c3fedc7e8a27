# CL15: `verify` accepted an entry that `unzip` does not extract

- **Id:** CL15. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** Four bit flips in an export verified, although `unzip -p` gave other output.
- **Cause:** The high byte of the needed version was ignored. With the value 2, `unzip` asks "stored in VMS format. Extract anyway?".
- **Fix:** That value is refused.
- **Tests** (failed without the fix, pass with it): `TestAmbiguousZIPFilesFail/VMS_format`.
- **Rerun:** There was no script.
- **Cost:** None.
