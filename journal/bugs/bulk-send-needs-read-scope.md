# GE16: `serafin bulk-send` needed the scope read

- **Found by:** an independent tester of edge cases between features, a model.
- **Symptom:** With only `write`, two documents or an accented title gave 403, and a successful send claimed an incomplete list.
- **Cause:** The lookup of earlier runs lists envelopes, and returned its 403.
- **Fix:** After a 403 the command uses its first key, and says which earlier runs it cannot find.
- **Tests** (failed without the fix, pass with it): `TestCommandsUnderUnusualSettings`.
- **Rerun of the tester's case:** All three bulk sends succeeded.
- **Cost:** Such a token cannot find a run of an earlier release whose key depended on the documents' order or the title's Unicode form.
