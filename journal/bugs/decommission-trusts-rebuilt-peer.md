# FI4: a decommission relies on a peer site that was rebuilt meanwhile

**Found by** an independent tester of the fixes to files, declarations and keys, a model.

**How it showed.** Three intact nodes were off and were decommissioned, because the other site had all files. That site was wiped before it had supplied them. The nodes were removed, and 9 to 13% of the files were gone.

**Cause.** The fix of N1 ended its wait once this site had all that the peer had. By then the peer was a copy of this site.

**Fix.** The mark on such a node records the generation of the peer's shards. After any seeding there, only the node's return or `--confirm-data-loss` ends the wait.

**Second trigger.** The same happened when the peer lost its `files/` directories, which seeds no shard: the wait ended, and the status was `in_sync` while only the stopped node had the files.
The mark now also records the tokens of the peer's nodes, which change whenever a node may have lost a copy. A node that still lacks files counts as changed. The mark ends only if fewer than two have changed,
which is the rule of a certificate. That needs cluster version 3. While a mark lasts, all file groups of the site count as uncovered, so neither site is `in_sync`. A signature [reads the files](damaged-file-answers.md) itself.

**Rejected on paper.** A digest of the tokens needs no new field, but one restart or one late report at the peer would make the operator decide.

**Tests.** `TestRebuiltPeerSiteDoesNotReplaceAFailedNode` and `TestPeerSiteThatMayHaveLostFilesDoesNotReplaceAFailedNode` test the rules, and `TestDecommissionWaitsIfThePeerSiteLosesItsFiles` the second trigger.
The tester's script failed on 367b71f, and passed with the first fix.

**Cost.** The seeding of a single shard in that window, or the restart of two nodes at the peer, also makes the operator decide. Until then the status stays `catching_up`.
