# CI25: a diverged leader that loses its leadership forks envelopes

**Found by** `TestProgramWithAnotherRuleLosesNoSingleSiteStep`, once, on `1e27a8a` at a load average over 300. **Fixed** for transfers, and **open** for a leader that fails.

**How it showed.** Node a1 ran a program that computes other hashes for views, and site b was down. a1 acknowledged views, and 20 ms later a3 served its own version 3 of those envelopes.
The checker reported 15 violations of `one_order`. a1's replicas were then quarantined as those of a former leader and merged, which opened forks. No step was lost.

**Cause.** The shards were returning to their preferred leader, 3.4 s after its restart. Raft emits `MsgTimeoutNow` once the target has the log, and that acknowledgment usually commits the last entries too.
The message left before the leader applied them, so the target campaigned without their digest. `04f48ff` has the same code and the same delay of 3 s.
Degraded nodes and the deleted vote promise were wrong guesses: a1 kept its own shards, and a transfer always overrode the promise.

**Fix.** The leader defers `MsgTimeoutNow` until it has applied its log. It then sends each follower a heartbeat with the last commit index and digest, in the same frame.
If it cannot apply within 2 ticks, or its disk has stalled, it sends them anyway and stops serving, so that it exposes no later result. Both messages are those of `04f48ff`, which compares them as a target.

| Other option | Why not |
| --- | --- |
| Start the transfer after the leader's apply | A leader with a stalled disk never applies. A target that lags would get the digest without the commit index. |
| The target confirms the digest | It costs a round trip and a new message. A target applies, and so compares, before it serves anyway. |

**Tests.** `TestTransferTargetWithAnotherStateNeverServes` and `TestLeaderAcknowledgesNothingAfterTimeoutNow` each failed 10 of 10 runs without the fix, and passed 30 of 30 with it.
In a scratch build, a1 started a transfer with each view. The process test then failed 4 of 4 runs without the fix, and passed 4 of 4 with it.

**Still open.** A diverged leader that crashes, pauses or is cut off between an answer and its next heartbeat, at most 100 ms later, sends no digest.
Only a follower's digest before each answer would cover that, at one more round trip per `single_site` step.

## The first test was wrong

`TestTransferTargetWithAnotherStateNeverServes` failed 22 of 395 runs on a busy machine, because it counted any new leader as one with another state. The former leader, which has the
acknowledged state, can be elected again by a follower that has not applied the command yet. The test now requires that neither follower ever serves, and waits until both have stopped.
It passed 694 of 694 runs, and failed 10 of 10 when `MsgTimeoutNow` was not deferred. Nobody else has reviewed this replacement yet.
