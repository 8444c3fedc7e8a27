# HQ3: in an outage, an unknown id of the other site lifted the allowance

**Found by** an independent tester of the fixes of quotas and stale nodes, a model. The fix of GS3 had caused it.

**Symptom.** Under a quota of 1 byte, 20 of 20 uploads of 6 MiB succeeded, each naming an id that was never issued.

**Cause.** The lookup of such an id gets 503, and an envelope in doubt counted as open.

**Fix.** No action on such an envelope can succeed at this site, so its uploads count. Beyond the allowance they get that 503, not 403, because the other site may have the envelope.

**Test.** `TestUnknownEnvelopeOfAnAbsentSiteDoesNotLiftTheAllowance`. The finder's script passes.
