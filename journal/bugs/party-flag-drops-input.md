# `--party` dropped a name and later lines

- **Id:** CL8. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** `email=Ada <ada@example.com>` stored no name, and `role=cc` on a second line made a signer.
- **Cause:** The parser discarded the display name, and read one CSV record.
- **Fix:** It stores the name, and refuses two different names or a second line.
- **Tests** (failed without the fix, pass with it): `TestParsePartyDropsNoInput`.
- **Rerun:** The tester's case passes: nothing was dropped.
- **Cost:** A repeat of such a command of `05315de` must omit what that ignored.
