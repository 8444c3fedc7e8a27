# HM1: a witness that resumed after its replacement granted a takeover

**Found by** an independent tester of member changes and recovery, a model.

**Symptom.** The witness hung, and was replaced at its address. Site a signed alone under the replacement's grant. The first process then resumed and let site b take over, which sealed 12 of 12 envelopes again.

**Cause.** Every node presented a later counter, and the witness distrusted its disk. But it kept the answers of both sites from its own start, and those suffice for a grant.

**Fix.** A counter above the witness's own proves another run. The witness then discards all answers and asks again with a new nonce. In the script site b now answers 503 and takes nothing over.

**Rejected on paper.** Exiting, as a node does: a witness that starts on an old disk with its clock behind sees the same evidence.

**Cost.** None in a run that nothing has replaced.

**Test.** `TestResumedWitnessAsksBothSitesAgainAfterItsReplacementHasRun`.
