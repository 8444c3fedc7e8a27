# GE13: A valid link got 401 during a rotation of the seal key

- **Found by:** an independent tester of edge cases between features, a model.
- **Symptom:** About 40 of 8,700 links got a final 401, and later 200 at the same node.
- **Cause:** Nodes activate the new key one by one, and each verified with its active key only.
- **Fix:** The change that adds a seal key now has a sequence. A node also verifies links with the keys whose sequence exceeds that of its latest activation.
- **Tests** (failed without the fix, pass with it): `TestLinkOfAPendingSealKeyIsValidUntilALaterRotation`.
- **Rerun of the tester's case:** None of 8,786 links got 401. A first run ended in its setup, when the rotation timed out at a load average above 700.
- **Cost:** A rotation by the command of release 0.3 has no such sequence, and keeps the window.
- **Rejected:** Accepting every key without an activation would keep the key of an abandoned rotation valid through all later ones.
