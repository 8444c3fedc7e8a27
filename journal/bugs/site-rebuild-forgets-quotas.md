# PO1: at a rebuilt site, a tenant over its quota created envelopes for 20 s

**Found by** an independent tester of the fixes, a model. It is the rest of [PC7](site-restart-forgets-quotas.md), and older than that fix.

**Symptom.** A tenant with a quota of 1 byte got 692 receipts from a site that had started on empty disks.

**Cause.** A node took the notices of quotas only from its disk and its own site. Its first measurement read a shard that was not seeded yet, found no quota, and stayed in the cache for 20 s.

**Fix.** A node that starts also asks the peer site, and repeats that in the background until a majority there has answered.

**Test.** `TestQuotaHoldsAtARebuiltSite` fails without the fix, also for a site that starts in a cut.

**Cost.** Cluster version 6. A start takes one more round trip between the sites, or 250 ms if a node there is silent. If the seeding takes over 30 s, the [last verdict](../../docs/custody.md) applies until the next measurement.
