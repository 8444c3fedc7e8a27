# JN6: a slow node that had claimed a document made healthy nodes wait

**Found by** an independent tester of budgets and the file channel, a model. The fix of [GT7](shared-document-crosses-per-node.md) caused it.

**Symptom.** A node with a slow network began to fetch an owed document. A signer at a healthy node then waited for 30 s.

**Cause.** A claim lasted as long as its transfer advanced, at any pace.

**Fix.** After a wait of 2 s, one further node may transfer the file. A healthy node also takes over the claim of a degraded one at once.

**Failed attempt.** The second rule alone still gave 30 s, probably because the node had no verdict.

**Tests.** `TestSlowTransferThatAdvancesDoesNotHoldUpASecond` and `TestHealthyNodeTakesOverTheClaimOfADegradedOne`. In the tester's script the signer waited 11.0 s, and 7.4 s in the control (one run each).

**Cost.** A file that takes over 2 s can cross twice. Two slow nodes can still hold both claims until one is degraded.
