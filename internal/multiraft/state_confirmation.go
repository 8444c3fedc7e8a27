package multiraft

import "go.etcd.io/raft/v3"

// A commit shows that a quorum has a command, not that it computes the leader's result. ConfirmState shows that too:
// the leader sends heartbeats that ask for an echo of their digest, and a follower echoes it once it has computed it.
//
// So a leader that differs from the majority confirms nothing. Each vote carries the voter's last agreed digest, and
// two quorums intersect, so a candidate that differs from a confirmed state stops before it serves.
// See journal/bugs/divergence-at-a-transfer.md.

type stateConfirmation struct {
	// agreed is the last digest that this replica has echoed, or has had echoed by a follower.
	agreed stateDigest
	// pendingEcho is the digest that this follower has yet to echo, or zero.
	pendingEcho stateDigest

	// requestedIndex is the applied index at this leader's last request.
	requestedIndex  uint64
	waiters         []stateWaiter
	needsResolution bool
}

type stateWaiter struct {
	term, appliedIndex uint64
	done               func(ok bool)
}

// ConfirmState calls done(true) once a quorum has computed the state that this leader has at the call, or done(false)
// once it does not lead. The state machine's digest must not be 0, and the cluster version must be at least
// clusterversion.ExtendedRules, because older programs echo nothing. It must be called on the group's goroutine,
// outside Apply. done runs there too, in call order, never inside ConfirmState, and Flush follows it.
func (g *Group) ConfirmState(done func(ok bool)) {
	state := &g.stateConfirmation
	state.waiters, state.needsResolution = append(state.waiters, stateWaiter{g.term, g.log.applied.Index, done}), true
}

// resolveStateWaiters answers the waiters that it can, and requests echoes for the others.
func (g *Group) resolveStateWaiters() {
	state := &g.stateConfirmation
	state.needsResolution = false
	for range len(state.waiters) { // Waiters that the callbacks add are left for the next call.
		waiter := state.waiters[0]
		isLeader := g.isServing && waiter.term == g.term
		if isLeader && !g.hasEchoQuorum(waiter.appliedIndex) {
			if state.requestedIndex < state.waiters[len(state.waiters)-1].appliedIndex {
				state.requestedIndex = g.log.applied.Index
				g.queueCommitHeartbeats()
			}
			return
		}
		state.waiters[0], state.waiters = stateWaiter{}, state.waiters[1:]
		g.needsFlush = true
		waiter.done(isLeader)
	}
}

func (g *Group) hasEchoQuorum(index uint64) bool {
	voters, echoCount := g.log.applied.Voters, 0
	for _, voter := range voters {
		if voter == g.leader || g.getFollower(voter).echoedIndex >= index {
			echoCount++
		}
	}
	return echoCount > len(voters)/2
}

// needsEchoes keeps the leader ticking and marks its heartbeats, which repeats a lost request.
func (g *Group) needsEchoes() bool { return len(g.stateConfirmation.waiters) > 0 }

// queueEchoIfDue follows each raft.Ready.
func (g *Group) queueEchoIfDue() {
	state := &g.stateConfirmation
	if state.pendingEcho.value == 0 || g.leader == raft.None || !g.digests.hasComputed(state.pendingEcho) {
		return
	}
	echo := g.newMessage(g.leader)
	echo.message.IsDigestEcho, echo.message.Term = true, g.term
	echo.message.setDigest(state.pendingEcho)
	g.outbox.add(echo)
	state.agreed, state.pendingEcho = getLaterDigest(state.agreed, state.pendingEcho), stateDigest{}
}

func (g *Group) handleDigestEcho(from uint64, echo *WireMessage) {
	if g.isServing && echo.Term == g.term && g.isMember(from) {
		follower, state := g.getFollower(from), &g.stateConfirmation
		follower.echoedIndex, state.agreed = max(follower.echoedIndex, echo.DigestIndex), getLaterDigest(state.agreed, echo.getStateDigest())
	}
}
