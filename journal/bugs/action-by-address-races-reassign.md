# `sign` by address signed as the new recipient

- **Id:** CL6. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** A `reassign` during the upload of `sign ENVELOPE ada@example.com --file` made the record say that Bob signed.
- **Cause:** The command resolved the address, and sent only the party id.
- **Fix:** All actions by address send `expected_version`, and resolve again after a conflict, with their files uploaded first. A repeat sends the version before its step, and then none if the original had none.
- **Tests** (failed without the fix, pass with it): `TestInputIsStoredAsGivenOrRefused/ActionByAddress`.
- **Rerun:** The tester's case passes: exit 1, and Bob is pending.
- **Cost:** Each concurrent step costs another read and write, and the first a second upload. An action by address cannot be repeated by party id without `--expected-version`.
