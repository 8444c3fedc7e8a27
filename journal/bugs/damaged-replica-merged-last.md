# U3: a deposed leader's step preceded that of a damaged replica

**Found by** the [recovery model](../model-checks.md).

**Symptom.** The other site showed a step that was never committed, in place of an acknowledged one.

**Cause.** Intact replicas were merged whole before damaged ones, because their steps fill the gaps.

**Fix.** If a damaged replica has a later term, an intact one first gives only its final steps. The damaged one follows, then the rest of the intact one, and the damaged one again.
Ordering by term alone was rejected on paper: logged commands that are replayed over a gap compute other steps. The cost is a second pass over those replicas.

**Second fix.** If the damage had destroyed the later term too, the old order applied. The model's scenario `destroyed terms` showed that. Now every replica beside a damaged one
first gives only its final steps, whatever the terms. Without a header, an applied backlog step counts as final. The mutation `destroyed-term-is-trusted` and
`TestFinalStepsOfADamagedSourcePrecedeAllOtherSteps` cover the order; it was not reproduced on processes.

**What remains.** The uncommitted step can still open a fork. It also comes first if damage has destroyed an earlier step of the envelope that is final in no other copy, because
the acknowledged step cannot be read before that gap is filled. No test shows that.

**Tests.** The model's scenario `damaged disks`, whose mutation `damaged-source-is-merged-last` restores the old order and violates an invariant.
`TestDamagedReplicaOfALaterTermIsMergedWithAnIntactOne` merges such replicas on processes, without an uncommitted step.
