package multiraft

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// A leader confirms its leadership with a ReadIndex that starts after the call, and so relies on no clock. A quorum
// that answers its heartbeats had not voted in a later term. A confirmation needs isServing, so the state
// machine has applied all that earlier leaders committed.
// A leader that starts a transfer confirms nothing more in its term, and steps down if the transfer fails.

type readIndexState struct {
	// requestCount is the number of the latest ReadIndex. While isRequesting, Raft repeats it with every heartbeat.
	requestCount uint64
	isRequesting bool
	// confirmedNumber is the number of the last ReadIndex that succeeded.
	confirmedNumber uint64

	waiters         []confirmationWaiter
	needsResolution bool
}

type confirmationWaiter struct {
	// earlierRequestCount is requestCount at the time of the call.
	earlierRequestCount uint64
	done                func(ok bool)
}

// requestConfirmation starts a ReadIndex, unless one is outstanding.
func (g *Group) requestConfirmation() {
	if g.canLead() && !g.readIndex.isRequesting {
		g.readIndex.requestCount, g.readIndex.isRequesting = g.readIndex.requestCount+1, true
		g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, g.readIndex.requestCount))
	}
}

// ConfirmLeadership calls done(true) once this replica is known to have been the only leader at some
// moment after the call, or done(false) once it does not lead. It must be called on the group's
// goroutine. done runs there too, in call order, never inside ConfirmLeadership, and Flush follows it.
func (g *Group) ConfirmLeadership(done func(ok bool)) {
	g.readIndex.waiters = append(g.readIndex.waiters, confirmationWaiter{g.readIndex.requestCount, done})
	g.readIndex.needsResolution = true
}

func (g *Group) completeReadIndex(state raft.ReadState) {
	if g.readIndex.isRequesting && binary.BigEndian.Uint64(state.RequestCtx) == g.readIndex.requestCount {
		g.readIndex.isRequesting, g.readIndex.confirmedNumber = false, g.readIndex.requestCount
		g.readIndex.needsResolution = len(g.readIndex.waiters) > 0
	}
}

func (g *Group) cancelReadIndex() {
	g.readIndex.isRequesting, g.readIndex.confirmedNumber = false, 0
	g.readIndex.needsResolution = len(g.readIndex.waiters) > 0
}

// resolveLeadershipWaiters answers the waiters that it can, and requests a confirmation for the others.
func (g *Group) resolveLeadershipWaiters() {
	g.readIndex.needsResolution = false
	for range len(g.readIndex.waiters) { // Waiters that the callbacks add are left for the next call.
		waiter := g.readIndex.waiters[0]
		isConfirmed := waiter.earlierRequestCount < g.readIndex.confirmedNumber
		if !isConfirmed && g.isServing {
			g.requestConfirmation()
			return
		}
		g.readIndex.waiters[0], g.readIndex.waiters = confirmationWaiter{}, g.readIndex.waiters[1:]
		g.needsFlush = true
		waiter.done(isConfirmed)
	}
}
