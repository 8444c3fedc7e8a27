# DR3: an ended `site recover` applied at a resumed node

**Found by** an independent tester, a model, as a lead. Another model reproduced it.

**How it showed.** The disks of a lone site were unmounted. One request for recovery reached only a2, which is no majority, because a1 was paused and a3 down. When a1 resumed, seconds after the request's
authority had ended, the site gave up its disks, and envelopes were sealed twice.

**Cause.** The HTTP request had a deadline, but the calls that it caused had none. They waited in the socket of a1. The calls of `declare-destroyed`, and the release of damaged replicas, had the same defect.

**Fix.** For these four methods the caller first obtains a deadline on the receiver's clock, 3 s ahead. A paused node gives none, and refuses a call whose deadline has passed. Calls from and to an earlier release have none.

**Tests.** `TestEndedRecoveryDoesNotApplyAtAResumedNode` fails without the fix. `TestOperatorMethodRefusesAnExpiredOrForeignDeadline` covers the check. The other three methods were not reproduced on processes.

**Cost.** One more round trip inside the site for each such call.

**What the deadline does not cover.** A command that has begun at a node which is then paused itself can continue when that node resumes. Its sender had no answer, so its outcome was unknown, and no promise is broken.
A declaration waits longest before its first effect, while it asks the other site and the witness. In four runs with a pause of 9 s there, it was refused with 503. Its later rounds are refused by each shard whose peer answers.
A request for recovery waits for nothing between the check of its deadline and its calls. `accept-lost-files` has no such deadline, but names the files that the operator has accepted.
