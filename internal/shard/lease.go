package shard

import "time"

const (
	// leaseDuration is shorter than the detection of a silent site, so waiting for leases to expire
	// adds nothing to a handoff.
	leaseDuration = 700 * time.Millisecond
	// leaseSafetyMargin lets the two sites' clock rates differ by 5%.
	leaseSafetyMargin = leaseDuration / 20
	probeInterval     = 250 * time.Millisecond
)

// leaseState holds the lease from the peer, under which reads stay inside the site, and the expiry of
// the leases issued to the peer.
type leaseState struct {
	expiry       time.Time
	detachNumber uint64
	lastUseTime  time.Time
	issuedExpiry time.Time

	isProbing bool
	// The leader sends no probe before earliestProbeTime, and a periodic one at periodicProbeTime.
	earliestProbeTime, periodicProbeTime time.Time
	// waiters need the result of a probe that is sent after they arrived.
	waiters []suspension
}

func (s *leaseState) recordIssue(now time.Time) {
	s.issuedExpiry = now.Add(leaseDuration + leaseSafetyMargin)
}

// hasLease reads the clock itself, because the process may have been paused since the event began.
func (l *leader) hasLease() bool {
	return l.protocol.CanUseLease(l.lease.detachNumber) && l.environment.GetTime().Before(l.lease.expiry)
}

func (l *leader) handleProbe(reply func(*Reply)) {
	l.proposer.runAsLeader(func() {
		isIssued := !l.isStopped && !l.protocol.IsDetached
		if isIssued {
			l.lease.recordIssue(l.environment.GetTime())
		}
		reply(&Reply{HasLease: isIssued})
	})
}

// needsPeriodicProbe reports whether the lease is in use, or a transition depends on the peer's report.
func (l *leader) needsPeriodicProbe() bool {
	idleTimeout := l.machine.options.LeaseIdleTimeout
	return idleTimeout == 0 || l.now.Sub(l.lease.lastUseTime) < idleTimeout || l.peer.isAbsent ||
		l.protocol.IsDetached || l.protocol.PeerWatermark != 0 || l.machine.owesFiles() ||
		l.environment.IsDraining() && l.protocol.OwnWatermark == 0
}

func (l *leader) sendProbe() {
	state := &l.lease
	if state.isProbing || l.peer.isGone() {
		return
	}
	isUrgent := len(state.waiters) > 0 || l.peer.isAbsent && !l.peer.isEmpty()
	isNeeded := isUrgent || l.needsPeriodicProbe() && l.isDue(state.periodicProbeTime)
	if !isNeeded || !l.isDue(state.earliestProbeTime) {
		return
	}
	sendTime, waiters := l.now, state.waiters
	state.isProbing, state.waiters, state.periodicProbeTime = true, nil, sendTime.Add(probeInterval)
	l.callPeer(&Call{IsProbe: true}, peerCallTimeout, func(reply *Reply, err error) {
		state.isProbing = false
		if err == nil {
			l.shipper.pacer.UpdateBaseDelay(l.now.Sub(l.shipper.pacerOrigin), max(l.now.Sub(sendTime), 1))
		}
		switch {
		case err != nil:
			state.earliestProbeTime = l.now.Add(retryDelay)
		case reply.HasLease:
			state.expiry, state.detachNumber = sendTime.Add(leaseDuration), reply.Report.DetachNumber
		}
		for _, waiter := range waiters {
			if err == nil && waiter.isCurrent() {
				waiter.operation.probeResult = reply.Report.Confirmation
			}
			l.resumeOperation(waiter)
		}
		if l.hasLease() {
			waiters, state.waiters = state.waiters, nil
			l.resumeOperations(waiters)
		}
	})
}
