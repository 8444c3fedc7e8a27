# N12: a site that missed a key rotation could not be administered

**Found by** an independent tester of the operator's tools, a model. A fenced site that was stopped during a rotation accepted revoked tokens for good, and `site resume` got 401.
A survivor that had missed a rotation answered 401 to every command.

**Cause.** The fence blocked the exchange of key changes, and nodes called only partners that counted as up. Key commands needed a token of the newest key. `status` ended at the first 401.

**Fix.** Key exchanges pass a fence, and each round also calls one node per site that counts as down. After a 401, a key command sends a token that the certificate authority
has signed, which is valid only for the keys route; a node that is not admitted serves that route too. A rotation first restores a token key that no reachable node has heard of.
`status` asks the next node after a 401.

**Tests.** `TestKeyChangesReachFencedSite` and `TestSurvivorThatMissedRotationIsAdministered` fail without the fix.

**Rerun.** `survivor-rejects-rotated-token-key.py` passes. `fenced-site-cannot-resume-after-rotation.py` asserts that `token revoke` exits with 0 while a site is stopped,
which [is now 1](revocation-misses-a-site.md). A copy that expects 1 there passes.

**Cost.** Once keys have changed, up to two more small calls per node and round. The survivor needs one `rotate-token-key` before other commands work.
