# GE6: a rebuilt site took all requests before it had its files

**Found by** an independent tester of edge cases and deployments, a model.

**Symptom.** A wiped site answered `/readyz` with 200 while it owed 80 of 80 files. Behind the shipped HAProxy configuration 84 to 97 of 120 reads then got 503 `file_unavailable`, which the other site answered within 0.1 s.

**Cause.** `CheckReadiness` ignored owed files, and a record is served only once its files have crossed. HAProxy uses the other site only while no node of its own is ready.

**Fix.** While a site owes files, its nodes compare both sites every second. They fail `/readyz` if the other site serves all shards, and either this site owes over 32 MiB and the other does not, or it has owed files for 10 s and the other owes none.
The rule cannot hold at both sites. It ends when the other site is gone or draining, or when a lost file has blocked the catch-up for 5 s. The nodes still serve the requests that reach them.

**Rejected.** Forwarding such a read to the other site. The site would return a record whose files it cannot serve once the other is lost.

**Tests.** `TestRebuiltSiteIsReadyOnlyOnceItCanServeItsRecords` fails without the fix. `TestPeerIsPreferredOnlyIfItServesMore` covers the rule. In the tester's script all 120 reads through HAProxy got 200.

**Cost.** During a long catch-up the other site takes all balanced traffic, as in the outage. Each node asks all nodes for a summary once per second meanwhile; that was not measured in a large site.

**What remains.** If both sites owe many files after a cut, both stay ready.
