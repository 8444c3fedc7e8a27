# CI25: a diverged leader that loses its leadership forks envelopes

**Found by** `TestProgramWithAnotherRuleLosesNoSingleSiteStep`, once, on `1e27a8a` at a load average over 300. **Fixed** for every result of a detached shard, and by [an echo before each shipment](#ci25b-an-echo-before-each-shipment) for the steps of an attached one.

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
All results of one state share a confirmation, so a read of an unchanged shard adds none. An attached shard waits with its shipments, and with the rejection of a proposed request, which no peer confirms.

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

**Tests.** In a scratch process test, site b was down and a1, with the other rule, was killed during a series of views. It had violations of `one_order` in 3 of 4 runs without the wait, and in 0 of 4 with it.
`state_confirmation_test.go` in `multiraft`, with 3, 4 and 5 voters, and in `shard` has the deterministic tests. Removing the quorum, the vote's digest, the check of the term or the shard's wait failed its tests in 3 of 3 runs each.
The added latency was not measured.

## CI25b: an echo before each shipment

An attached leader shipped and answered without an echo. If its successor has computed another step, the peer's running hash refutes that step, and the group is seeded from the peer.
But a successor that never reached the peer would detach, get a grant and show its own step. That needs a divergence, a failure of the leader within 100 ms and an outage at once. It was found by reading.

**Fix.** Every shipment with records waits for `ConfirmState`. A `two_site` step is final only through the peer's confirmation, so a quorum has computed it, and a candidate with another state stops before it serves.

**Tests.** `TestFollowerWithOtherInputsLacksNoAcknowledgedTwoSiteStep` and `TestStateIsConfirmedBeforeEachShipment` fail without the wait. No process test combines the three faults.

**Cost.** One round trip inside the site for each step, without a sync: `TestRequestsWaitForFewLocalHopsInSeries` counts 2 more hops for every write, and none for a read. Steps that apply together share it.
The echo involves the standby followers too: with five replicas a lone view takes 31 Raft messages instead of under 19.
A leader of release 0.3 still ships at once during an upgrade, and newer followers ignore its predictions.

### CI25b: predictions

Release 0.3 saved that round trip with *predictions*: each `Append` had a hash of the step's inputs and of its result, and a replica with the same inputs and another result stopped.
That missed a follower that wrongly finds a repeat, another home or other inputs, because each of those also occurs without a fault. They are deleted.

| Other option | Why not |
| --- | --- |
| Append a step only if it has the predicted hash | A diverged successor would silently lack an acknowledged step. |
| A successor waits for the peer before it detaches | One machine may fail during an outage, and signing must continue. |
| An echo at the mirror too | A mirror computes no step. It checks the running hash and the chain of the bytes that it gets, and keeps a step that does not fit as a fork. This was read, not run. |

A diverged leader that has failed is merged when it returns. Its unacknowledged steps look final in its replica, so they can open a fork although no client has seen them.
