# CI25: a diverged leader that loses its leadership forks envelopes

**Found by** `TestProgramWithAnotherRuleLosesNoSingleSiteStep`, once, on `1e27a8a` at a load average over 300. **Fixed** for every result of a detached shard, and by [predictions](#ci25b-predictions) for the steps of an attached one.

**How it showed.** Node a1 ran a program that computes other hashes for views, and site b was down. a1 acknowledged views, and 20 ms later a3 served its own version 3 of those envelopes.
The checker reported 15 violations of `one_order`. a1's replicas were then quarantined as those of a former leader and merged, which opened forks. No step was lost.

**Cause.** The shards were returning to their preferred leader, 3.4 s after its restart. Raft emits `MsgTimeoutNow` once the target has the log, and that acknowledgment usually commits the last entries too.
The message left before the leader applied them, so the target campaigned without their digest. `04f48ff` has the same code and the same delay of 3 s.
Degraded nodes and the deleted vote promise were wrong guesses: a1 kept its own shards, and a transfer always overrode the promise.

## The fix for transfers

The leader defers `MsgTimeoutNow` until it has applied its log. It then sends each follower a heartbeat with the last commit index and digest, in the same frame.
If it cannot apply within 2 ticks, or its disk has stalled, it sends them anyway and stops serving, so that it exposes no later result. Both messages are those of `04f48ff`, which compares them as a target.

| Other option | Why not |
| --- | --- |
| Start the transfer after the leader's apply | A leader with a stalled disk never applies. A target that lags would get the digest without the commit index. |
| The target confirms the digest | It costs a round trip and a new message. A target applies, and so compares, before it serves anyway. |

**Tests.** `TestTransferTargetWithAnotherStateNeverServes` and `TestLeaderAcknowledgesNothingAfterTimeoutNow` each failed 10 of 10 runs without the fix, and passed 30 of 30 with it.
In a scratch build, a1 started a transfer with each view. The process test then failed 4 of 4 runs without the fix, and passed 4 of 4 with it.

It does not cover a diverged leader that crashes, pauses or is cut off between an answer and its next heartbeat, at most 100 ms later.

## The first test was wrong

`TestTransferTargetWithAnotherStateNeverServes` failed 22 of 395 runs on a busy machine, because it counted any new leader as one with another state. The former leader, which has the
acknowledged state, can be elected again by a follower that has not applied the command yet. The test now requires that neither follower ever serves, and waits until both have stopped.
It passed 694 of 694 runs, and failed 10 of 10 when `MsgTimeoutNow` was not deferred.

**Review of `66852cb`, by a model that did not write it: as strict as the former test.** The only outcome that it newly accepts is the re-election of the former leader, which has the
acknowledged state. Any follower that serves still fails it, and both followers must still stop. Repeated, it passed 10 of 10 runs, and failed 3 of 3 without the deferral.
One weakness: `hasServed` was not reset after the setup, so a follower that led during the setup would have caused a false failure, though never a false pass. It is now reset.

## The rule

**While a shard is detached, a result leaves its leader only once a quorum has computed the same digest.** `Group.ConfirmState` sends heartbeats with the commit index and the digest, and a follower
echoes the digest after its apply. Receipts, repeats, reads, rejections, lists and feed pages wait for that. So do shipments, express copies and a seeding, because the returning peer shows their steps too.
All results of one state share a confirmation, so a read of an unchanged shard adds none. An attached shard waits only with the rejection of a proposed request, which no peer confirms.

Three more parts were needed:

- A quorum leaves out a minority, and a diverged member of it can win the next election. It could confirm nothing, but its heartbeats would stop the correct replicas. So a vote carries the last echoed
  digest, and the candidate compares it before it serves. That digest is in memory: after a restart of the voter, the shard stops instead.
- The digest in a message of an earlier term is ignored. A deposed leader that resumed would otherwise stop its successor.
- The first version delivered a waiting receipt unchanged. The simulation found `single_site` receipts after the peer's return, at seeds 54, 86, 92, 101 and 117. The peer and the fence are now checked again after the wait.

Below cluster version 5 a ReadIndex replaces the echo. A quorum has then received the digest and compares it before it serves, unless it restarts first.

| Other option | Why not |
| --- | --- |
| A ReadIndex at every version | A follower answers it before it applies, and forgets the digest in a restart. |
| Followers answer every ReadIndex only after they compare | Each `two_site` read would wait for a follower's apply. |
| Delete the deferral of `MsgTimeoutNow` | Tried, and the tests passed. But both cases of the next section would then follow a mere transfer too. |
| A digest in the next command | It costs an fsync per answer, where an echo costs none. |
| Confirm before each shipment of an attached shard too | It closes CI25b, at a local round trip and three messages per follower for each `two_site` step. |

**Tests.** In a scratch process test, site b was down and a1, with the other rule, was killed during a series of views. It had violations of `one_order` in 3 of 4 runs without the wait, and in 0 of 4 with it.
`state_confirmation_test.go` in `multiraft`, with 3, 4 and 5 voters, and in `shard` has the deterministic tests. Removing the quorum, the vote's digest, the check of the term or the shard's wait failed its tests in 3 of 3 runs each.
The added latency was not measured.

## CI25b: predictions

An attached leader shipped and answered without an echo. If its successor has computed another step, the peer's running hash refutes that step, and the group is seeded from the peer.
But a successor that never reached the peer would detach, get a grant and show its own step. That needs a divergence, a failure of the leader within 100 ms and an outage at once. It was found by reading.

**Rule.** The evidence is in the Raft entry, which every successor has. Each `Append` has a hash of the step's inputs and 8 bytes of the step's hash. That states the result of a pure function, so it is
true whatever applies in between, and cannot stop a healthy replica of a healthy leader. A replica that contradicts it sets `Header.has_diverged`, which survives a restart, and stops.
The leader ships at once only if each request became its predicted step and the log gained nothing else. Otherwise, and at the start of its leadership, shipments wait for `ConfirmState`.
The prediction replaces `addSeal`, and the sender's count of deferred shipments is deleted.

| Other option | Why not |
| --- | --- |
| Append a step only if it has the predicted hash | A diverged successor would silently lack an acknowledged step. |
| An unconditional prediction | Two commands are in flight, and a `Takeover` or a repeat in the first changes the second. |
| Chain the predictions of one envelope | It needs a speculative copy of the state, to save one local round trip for concurrent actions on one envelope. |
| The leader reuses its predicted step | The prediction without the seal, which existed, is 2.7% of the CPU profile of `BenchmarkPairAction` and `BenchmarkPairBulkRow`, which have no Raft, network or disk. Followers build a step once. |
| A successor waits for the peer before it detaches | One machine may fail during an outage, and signing must continue. |

**Tests.** `prediction_test.go` corrupts one replica's cached envelope, limits or cluster id, in a group that exchanges no digests. Without the rule, all 4 cases left a running replica that lacked an
acknowledged `two_site` step, and the diverged candidate of `TestCandidateThatDetectsItsDivergenceNeverServes` served with 3, 4 and 5 voters. The simulation fails if any replica contradicts a prediction.
No process test combines the three faults.

## What remains

A prediction covers the rules of an envelope, its id and its hash. It does not cover a follower that wrongly finds a repeat, another home or other inputs, because each of those also occurs
without a fault. Only the digest finds that. With the two further faults it is an assumption in `docs/guarantees.md`; a confirmation before every shipment would remove it.

A diverged leader that has failed is merged when it returns. Its unacknowledged steps look final in its replica, so they can open a fork although no client has seen them.

`TestFollowerWithOtherInputsLacksNoAcknowledgedTwoSiteStep` shows the rest of CI25b, and is expected to fail: a follower with a corrupted cache lacks a `two_site` step, and keeps running.
