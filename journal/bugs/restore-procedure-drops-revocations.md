# OU5: the runbook's restore from the only snapshots made revoked tokens valid

**Found by** an independent tester of the recovery code and the operator's tools, a model.

**How it showed.** After that procedure, the site accepted a token that had been revoked after the snapshots.

**Cause.** The procedure restored every configuration directory, and so deleted the copy of `key-changes.jws` that exists to outlive the data disk.

**Fix.** It now keeps the newest copy of that file. If no machine has one, it replaces the token key before clients can connect. No code has changed.

**Test.** `TestRestoreOfTheOnlyCopyRevivesNoRevokedToken` runs the steps for keys of both branches on processes. Its second case first shows that the site accepts the token without them.
The tester's whole procedure with these steps gave no result on an overloaded machine.

**Cost.** Without a copy, every token must be issued again.

**Not tried.** A third copy in the operator directory would spare that rotation. It would still need a step of the procedure, since no node reads that directory.
