# HN1: beside a node with a lost route, a replacement put two replicas in one rack

**Found by** an independent tester of the fixes of the status, a model. The fix of HM6 had caused it.

**Symptom.** One node could not reach the witness, and its rack mate was decommissioned or died. Nine shards then had two replicas in one rack, whose loss stopped a quarter of the signatures at both sites.

**Cause.** A node with a lost route was no candidate at all, so routes ranked above the spread.

**Fix.** Such a node takes an evicted replica if no candidate can, or if it gives a better spread. Balancing still avoids it. The scripts of HN1, HN2 and HM6 pass.

**Test.** `TestEvictionUsesANodeWithALostRouteRatherThanStallOrShareARack`.
