# FI4: a decommission relies on a peer site that was rebuilt meanwhile

**Found by** an independent tester of the fixes to files, declarations and keys, a model.

**How it showed.** Three intact nodes were off and were decommissioned, because the other site had all files. That site was wiped before it had supplied them. The nodes were removed, and 9 to 13% of the files were gone.

**Cause.** The fix of N1 ended its wait once this site had all that the peer had. By then the peer was a copy of this site.

**Fix.** The mark on such a node records the generation of the peer's shards. After any seeding there, only the node's return or `--confirm-data-loss` ends the wait.
A peer that loses files without any shard being seeded is not covered; that case was not run.

**Test.** `TestRebuiltPeerSiteDoesNotReplaceAFailedNode` tests the rule. The tester's script failed on 367b71f, and passes with the fix.

**Cost.** The seeding of a single shard in that window also makes the operator decide.
