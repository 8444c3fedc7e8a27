# PC7: after a restart of a whole site, a tenant over its quota created envelopes

**Found by** an independent tester of custody, a model. Release 0.3 has it too.

**Symptom.** Three graceful restarts of site a gave a tenant with a quota of 1 byte 769 receipts.

**Cause.** The notices of quotas were only in memory, and a restarted node fetched them from its own site. Without one, a create waits only 100 ms for a measurement.

**Fix.** A node that starts also takes the quotas of one of its replicas as notices. The freshness rounds pass them to the nodes without a replica.

**Test.** `TestQuotaHoldsAfterARestartOfAWholeSite` fails without the fix.

**Cost.** A start reads the tenants' policies of one replica, or of all if none has a quota.

**Rejected on paper.** Treating every tenant as having a quota until it is measured: one shard without a leader would then stop the creates of tenants that have none.
