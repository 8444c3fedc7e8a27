package multiraft

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"serafin.example/store/internal/monotime"
)

// Why no other replica can lead while a lease is valid.
//
// The leader of term T reads its clock, t, and then starts a ReadIndex. The lease is valid until
// t + leaseDuration once a quorum has answered that request's heartbeats in term T. A follower that
// answers had not voted in a later term, and promises to neither vote nor campaign for promiseDuration,
// counted from a moment after t. Every election quorum includes such a follower or the leader itself,
// which ends its lease (refreshRole) before its vote can leave. So no later term has a leader before the
// lease ends. A leader of an earlier term can no longer commit, and by induction holds no lease.
//
//   - Clocks: only their rates matter, which may differ by 8%. A stopped clock only lengthens a promise.
//     The leader uses the fastest of its clocks, of which one must count the time for which its machine
//     was suspended. Options.ClocksMayStop removes that assumption, together with the lease.
//   - The promise is independent of Raft's own state, so ForgetLeader and term changes do not lift it.
//     admitVoteRequest, handleTick and campaignIfDue enforce it. It is not stored: a replica that is
//     loaded from disk makes a new one.
//   - Membership: a change adds or removes one voter, so the quorums of consecutive configurations
//     intersect, and Raft lets no replica win with a configuration further from the leader's. The
//     leader revokes its lease, and ignores earlier requests, whenever its configuration changes.
//     Learners promise too, since they may be voters without knowing it.
//   - Transfer: MsgTimeoutNow and the vote requests it causes override the promise. They can arrive
//     after any delay, so a leader that starts a transfer never holds a lease again in term T, and steps
//     down if the transfer fails. They only elect in term T+1, so they cannot depose a later leader.
//
// A lease needs isServing, so the state machine has applied all that earlier leaders committed.
const (
	promiseDuration = 250 * time.Millisecond
	leaseDuration   = 230 * time.Millisecond
)

type leaseState struct {
	// promiseExpiry is this replica's promise to a leader. The other fields are those of a leader.
	promiseExpiry time.Duration

	expiry time.Duration
	// requestTime identifies the outstanding ReadIndex, or is 0. Raft repeats it with every heartbeat.
	requestTime time.Duration
	// confirmedTime is the requestTime of the last ReadIndex that succeeded.
	confirmedTime time.Duration
	// requestClocks and confirmedClocks hold all clocks at those two times.
	requestClocks, confirmedClocks monotime.Reading
	// publishedClocks is confirmedClocks for other goroutines, or nil after a revocation.
	publishedClocks atomic.Pointer[monotime.Reading]

	waiters         []confirmationWaiter
	needsResolution bool
}

type confirmationWaiter struct {
	callTime time.Duration
	done     func(ok bool)
}

func (g *Group) promiseLease() { g.lease.promiseExpiry = monotime.ReadClock() + promiseDuration }

func (g *Group) hasPromise() bool { return monotime.ReadClock() < g.lease.promiseExpiry }

// HasLease reports that no other replica can be leader now. It must be called on the group's goroutine.
// A call in the second half of the lease, or after it, starts a renewal.
func (g *Group) HasLease() bool {
	if !g.canLead() || g.host.options.ClocksMayStop {
		return false
	}
	now := monotime.ReadClocks()
	remaining := min(g.lease.expiry-now.Monotonic, leaseDuration-now.GetMaxElapsed(g.lease.confirmedClocks))
	if remaining < leaseDuration/2 {
		g.requestConfirmation()
	}
	return remaining > 0
}

// HasPublishedLease is HasLease for any goroutine. It starts no renewal.
func (g *Group) HasPublishedLease() bool {
	confirmed := g.lease.publishedClocks.Load()
	return confirmed != nil && !g.host.options.ClocksMayStop && monotime.ReadClocks().GetMaxElapsed(*confirmed) < leaseDuration
}

// requestConfirmation starts a ReadIndex, unless one is outstanding.
func (g *Group) requestConfirmation() {
	if g.canLead() && g.lease.requestTime == 0 {
		g.lease.requestClocks = monotime.ReadClocks()
		g.lease.requestTime = g.lease.requestClocks.Monotonic
		g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, uint64(g.lease.requestTime)))
	}
}

// ConfirmLeadership calls done(true) once this replica is known to have been the only leader at some
// moment after the call, or done(false) once it does not lead. It must be called on the group's
// goroutine. done runs there too, in call order, never inside ConfirmLeadership, and Flush follows it.
func (g *Group) ConfirmLeadership(done func(ok bool)) {
	g.lease.waiters = append(g.lease.waiters, confirmationWaiter{monotime.ReadClock(), done})
	g.lease.needsResolution = true
}

func (g *Group) extendLease(state raft.ReadState) {
	if requestTime := time.Duration(binary.BigEndian.Uint64(state.RequestCtx)); requestTime == g.lease.requestTime {
		g.lease.requestTime, g.lease.confirmedTime, g.lease.expiry = 0, requestTime, requestTime+leaseDuration
		g.lease.confirmedClocks = g.lease.requestClocks
		g.lease.publishedClocks.Store(new(g.lease.confirmedClocks))
		g.lease.needsResolution = len(g.lease.waiters) > 0
	}
}

func (g *Group) revokeLease() {
	g.lease.publishedClocks.Store(nil)
	g.lease.requestTime, g.lease.confirmedTime, g.lease.expiry = 0, 0, 0
	g.lease.needsResolution = len(g.lease.waiters) > 0
}

// resolveConfirmations answers the waiters that it can, and requests a confirmation for the others.
func (g *Group) resolveConfirmations() {
	g.lease.needsResolution = false
	for range len(g.lease.waiters) { // Waiters that the callbacks add are left for the next call.
		waiter := g.lease.waiters[0]
		// The second condition serves a network whose round trip exceeds leaseDuration.
		isConfirmed := g.HasLease() || waiter.callTime < g.lease.confirmedTime
		if !isConfirmed && g.isServing {
			g.requestConfirmation()
			return
		}
		g.lease.waiters[0], g.lease.waiters = confirmationWaiter{}, g.lease.waiters[1:]
		g.needsFlush = true
		waiter.done(isConfirmed)
	}
}
