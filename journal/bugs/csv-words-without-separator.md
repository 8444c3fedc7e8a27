# CC5: Joined CSV headers changed roles, dropped a signer and stored a PIN

- **Id:** CC5. Found by an independent tester of the clients and the monitoring, a model.
- **Symptom:** `FinalApprover::Email` made a signer, and `Signer2Email` and `EmployeePIN` became metadata, with exit status 0.
- **Cause:** Headers were split only at separators. CL14 had only added fixed words to a pattern.
- **Fix:** A second reading splits at capitals, digits and party words, and joins dotted acronyms. It sets the role, and classifies a column that would be metadata. `Emails` means `Email`. Party ids and metadata keys are unchanged.
- **Tests** (failed without the fix, pass with it): `TestJoinedWordsSetTheRoleAndKeepThePartyID`, `TestJoinedEmailHeaderIsNeverMetadata`, `TestJoinedSecretHeaderIsRefused`. `TestJoinedMetadataHeaderKeepsItsKey` guards against false matches.
- **Rerun:** All ten cases of the tester's script give the expected record or refusal.
- **Cost:** `ManagerEmail` beside `Email` now needs a flag, as `Manager Email` does. Finish an interrupted send with the program that began it.
- **What failed:** The first fix made `NonApprover::Email` an approver. A negated role word now needs an explicit role (`TestNegatedRoleWordNeedsAnExplicitRole`).
- **Remains:** Unknown words joined in one letter case, such as `DOORPIN`, stay metadata. Nothing distinguishes them from words such as `SPIN`.
