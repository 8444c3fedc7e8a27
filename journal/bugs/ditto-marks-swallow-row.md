# Two ditto marks in the last column swallowed a row

- **Id:** CL7. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** The second row got no envelope, and became metadata of the first.
- **Cause:** The cell lost its leading line break before the search for enclosed rows.
- **Fix:** The search takes the untrimmed cell, covers the header, and recognizes ditto marks around a row without a valid address.
- **Tests** (failed without the fix, pass with it): `TestDittoMarksThatEncloseARowAreRefused`.
- **Rerun:** The tester's case passes: exit 1 and no envelope.
- **Cost:** A cell of several lines is refused if it starts with a line break or separator and ends with a separator.
