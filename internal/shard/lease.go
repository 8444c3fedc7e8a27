package shard

import (
	"time"

	"serafin.example/store/internal/monotime"
)

const (
	// leaseDuration is shorter than the detection of a silent site, so waiting for leases to expire
	// adds nothing to a handoff.
	leaseDuration = 700 * time.Millisecond
	// leaseSafetyMargin lets the two sites' clock rates differ by 5%.
	leaseSafetyMargin = leaseDuration / 20
	probeInterval     = 250 * time.Millisecond
	// unusedProbeInterval keeps the lease of an unused shard without a gap up to a round trip of 200 ms.
	unusedProbeInterval = 500 * time.Millisecond
)

// peerLease holds the lease from the peer, under which reads stay inside the site, and the expiry of
// the leases issued to the peer.
type peerLease struct {
	*leadership
	confirmer  *confirmer
	peer       *peerView
	operations *operationScheduler
	sender     *logSender

	expiry time.Time
	// requestClocks is from the start of the lease, and ends it even if the monotonic clock stops.
	requestClocks monotime.Reading
	detachNumber  uint64
	// requiredMirrorPosition is the end of the peer's log at this leader's first lease, if the group has had a cold
	// start. A restored copy may have shown entries up to there, although the peer never got their confirmation.
	requiredMirrorPosition uint64
	// isPartial means that the peer may have forgotten envelopes that this site never received.
	isPartial    bool
	lastUseTime  time.Time
	issuedExpiry time.Time

	isProbing, isProbeRequested bool
	// The leader sends no probe before earliestProbeTime.
	earliestProbeTime, lastProbeTime time.Time
	// waiters need the result of a probe that is sent after they arrived.
	waiters []suspension
}

func (s *peerLease) recordIssue(now time.Time) {
	s.issuedExpiry = now.Add(leaseDuration + leaseSafetyMargin)
}

// requestProbe makes the leader tell the peer at once that its state has changed.
func (s *peerLease) requestProbe() { s.isProbeRequested, s.earliestProbeTime = true, time.Time{} }

// hasCompleteLease reports whether this site knows every envelope of either origin.
func (s *peerLease) hasCompleteLease() bool {
	return !s.isPartial && !s.protocol.IsRecovering() && s.hasLease()
}

// hasLease reads the clocks itself, because the process may have been paused since the event began.
func (s *peerLease) hasLease() bool {
	return s.protocol.CanUseLease(s.detachNumber) && s.protocol.MirrorPosition >= s.requiredMirrorPosition &&
		s.environment.GetTime().Before(s.expiry) &&
		s.machine.options.Clocks.readAll().GetMaxElapsed(s.requestClocks) < leaseDuration
}

func (s *peerLease) handleProbe(reply func(*Reply)) {
	s.proposer.runAsLeader(func() {
		isIssued := !s.isStopped && !s.protocol.IsDetached && s.confirmer.canServe()
		if isIssued {
			s.recordIssue(s.environment.GetTime())
		}
		reply(&Reply{HasLease: isIssued, IsLeasePartial: s.protocol.MayLackOwnSteps()})
	})
}

// isProbeUseful is false if a probe would only show that the peer's log must be ingested first.
func (s *peerLease) isProbeUseful() bool {
	report := s.peer.report
	return !s.protocol.IsMirrorOpen && (report == nil || s.protocol.CanUseLease(report.DetachNumber))
}

// getProbeInterval returns 0 if no request is to be expected, and no transition depends on the peer's report.
func (s *peerLease) getProbeInterval() time.Duration {
	options := &s.machine.options
	switch {
	case options.LeaseIdleTimeout == 0 || s.now.Sub(s.lastUseTime) < options.LeaseIdleTimeout || s.peer.isAbsent,
		s.protocol.IsDetached || s.protocol.PeerWatermark != 0 || s.machine.owesFiles(),
		s.environment.IsDraining() && s.protocol.OwnWatermark == 0:
		return probeInterval
	case options.IsNodeActive != nil && options.IsNodeActive():
		return unusedProbeInterval
	default:
		return 0
	}
}

func (s *peerLease) sendProbe() {
	if s.isProbing || s.peer.isGone() || !s.confirmer.canExchange() {
		return
	}
	isUrgent := len(s.waiters) > 0 || s.isProbeRequested || s.peer.isAbsent && !s.peer.isOutOfService()
	// Probes are due at multiples of the interval, so that the shards of a node share their wake-ups and writes.
	interval := s.getProbeInterval()
	isNeeded := isUrgent || interval > 0 && s.isDue(s.lastProbeTime.Add(interval-time.Duration(s.lastProbeTime.Nanosecond())%interval))
	if !isNeeded || !s.isDue(s.earliestProbeTime) {
		return
	}
	clocks := &s.machine.options.Clocks
	sendTime, sendClocks, waiters := s.now, clocks.readAll(), s.waiters
	s.isProbing, s.waiters, s.lastProbeTime = true, nil, sendTime
	s.isProbeRequested = false
	s.peer.callPeer(&Call{IsProbe: true}, func(reply *Reply, err error) {
		s.isProbing = false
		if err == nil {
			s.sender.backlog.flow.RecordRoundTrip(s.now, s.now.Sub(sendTime))
		}
		switch {
		case err != nil:
			s.earliestProbeTime = s.now.Add(retryDelay)
		case reply.HasLease:
			if s.requiredMirrorPosition == 0 && s.environment.GetRestartEpoch() != 0 {
				s.requiredMirrorPosition = reply.Report.Confirmation.LogPosition
			}
			s.requestClocks = sendClocks
			s.isPartial = reply.IsLeasePartial
			s.expiry, s.detachNumber = sendTime.Add(leaseDuration), reply.Report.DetachNumber
		}
		for _, waiter := range waiters {
			if err == nil && waiter.isCurrent() {
				waiter.operation.probeResult = reply.Report.Confirmation
			}
			s.operations.resumeOperation(waiter)
		}
		if clocks.MayAllStop {
			s.expiry = time.Time{}
		}
		if s.hasLease() {
			waiters, s.waiters = s.waiters, nil
			s.operations.resumeOperations(waiters)
		}
	})
}
