# CC4: A second missed revocation cleared `SerafinKeysDiffer`

- **Id:** CC4. Found by an independent tester of the clients and the monitoring, a model.
- **Symptom:** Each site had one revocation that the other lacked, and no alert was pending.
- **Cause:** The rule compared the number of changes. So did `serafin keys list`, which also showed only one node's revocations.
- **Fix:** The rule also compares `serafin_key_changes_digest`. The key commands use the revocations of all nodes that answer, and the list names the nodes that differ.
- **Tests** (failed without the fix, pass with it): a case of `TestAlertRulesFireAsSpecified`, `TestKeyChangeDigestIsExportedExactly`, `TestKeyListReportsDifferentRevocationsOfEqualCount`. `TestChangeDigestDistinguishesSetsOfEqualSize` covers the digest.
- **Rerun:** In the tester's script the alert stays pending after the second revocation, and clears when the link returns.
- **Cost:** One more series per node. Nodes of an older release are compared only by their count.
