# PP11: during an upgrade, a restarted node accepted creates over a new quota

**Found by** an independent tester of holds and clocks, a model, as one create per upgrade.

**Symptom.** In a cluster of both releases, an upgraded node that was down during `tenant set --quota-bytes` let creates pass the quota check for over 6 s.

**Cause.** Below cluster version 6 no round delivers a missed notice. The node's first request took the meter's cached "no quota", which it then kept for 20 s.

**Fix.** Below version 6, a node's first request for a tenant names revision 1, so that a meter of either release reads that verdict again. It waits up to 1 s instead of 100 ms.

**Test.** `TestNodeThatStartsBelowVersion6FindsAQuotaWhoseNoticeItMissed` fails without the fix.
With new quotas and kills for 50 s, upgraded nodes passed 12 of about 3,000 creates. With the fix they passed none of 3,200 in 70 s, while the nodes of 0.3 passed 27.

**Cost.** Below version 6, two more calls per tenant and node, and up to 1 s for that create while a shard has no leader.

**Limit.** Below version 6, a node that was only paused during the command can still miss the quota for 20 s ([GS19](resumed-node-ignores-new-quota.md)).
