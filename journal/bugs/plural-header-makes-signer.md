# CL14: Plural and joined CSV headers lost their meaning

- **Id:** CL14. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** `CCs::Email` and `Approvers::Email` made signers, and `SignerPIN` became metadata.
- **Cause:** The word lists held only singular, separate words.
- **Fix:** Plurals set the role, and a secret's name may follow a party's word without a separator.
- **Tests** (failed without the fix, pass with it): `TestPluralAndJoinedHeadersKeepTheirMeaning`.
- **Rerun:** There was no script.
- **Cost:** Finish an interrupted send of such a file with the program that began it.
