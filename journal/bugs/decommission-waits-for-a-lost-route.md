# HN2: a decommission never ended while another node had a lost route

**Found by** an independent tester of the fixes of the status, a model. The fix of HM6 had caused it.

**Symptom.** In a site of four with one node that could not reach the witness, `node decommission` moved nothing and gave no reason.

**Cause.** The exception for sites with too few other nodes counted the leaving node, so only two candidates remained.

**Fix and test.** Those of [HN1](lost-route-breaks-the-rack-spread.md).
