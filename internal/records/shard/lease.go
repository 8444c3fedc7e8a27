package shard

import (
	"time"

	"serafin.example/store/internal/base/clock"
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
	// maxProbesInFlight probes are spread over a round trip, so a read waits for at most that fraction of one before its probe leaves.
	maxProbesInFlight = 4
)

// peerLease holds the lease from the peer, and the expiry of the leases issued to the peer. A lease proves that this
// site had all of the peer's final steps when it was requested. An answer rests only on a lease that was requested after
// its request arrived, because all clocks may have stopped since an earlier one.
type peerLease struct {
	*leadership
	confirmer  *confirmer
	peer       *peerView
	operations *operationScheduler
	sender     *logSender

	// probeCount is the number of the latest probe, and probeNumber that of the probe which obtained the lease, or 0.
	probeCount, probeNumber uint64
	// expiry only decides whether a create is appended before the peer has answered.
	expiry time.Time
	// requestClocks is from the start of the lease, and ends it even if the monotonic clock stops.
	requestClocks clock.Reading
	detachNumber  uint64
	// requiredMirrorPosition is the end of the peer's log at this leader's first lease, if the group has had a cold
	// start. A restored copy may have shown entries up to there, although the peer never got their confirmation.
	requiredMirrorPosition uint64
	// isPartial means that the peer may have forgotten envelopes that this site never received.
	isPartial    bool
	lastUseTime  time.Time
	issuedExpiry time.Time

	inFlightProbeCount int
	isProbeRequested   bool
	lastRoundTrip      time.Duration
	// hadWaiters describes the latest probe.
	hadWaiters bool
	// The leader sends no probe before earliestProbeTime.
	earliestProbeTime, lastProbeTime time.Time
	// waiters need the result of a probe that is sent after they arrived.
	waiters []suspension
	// callbacks are the waiters that are not operations. They also run if no probe can be sent.
	callbacks []func()
}

func (s *peerLease) recordIssue(now time.Time) {
	s.issuedExpiry = now.Add(leaseDuration + leaseSafetyMargin)
}

// requestProbe makes the leader tell the peer at once that its state has changed.
func (s *peerLease) requestProbe() { s.isProbeRequested, s.earliestProbeTime = true, time.Time{} }

// hasCompleteLease reports whether this site knows every envelope of either origin that was final when o arrived.
func (s *peerLease) hasCompleteLease(o *operation) bool {
	return !s.protocol.IsRecovering() && (!s.isPartial && s.hasLease(o) || s.hasRelayedLease(o))
}

func (s *peerLease) hasLease(o *operation) bool { return s.hasLeaseAfter(o.earlierProbeCount) }

// hasLeaseAfter reports whether a probe after the first earlierProbeCount has obtained a valid lease.
func (s *peerLease) hasLeaseAfter(earlierProbeCount uint64) bool {
	return s.probeNumber > earlierProbeCount && s.canUseLease(s.detachNumber)
}

func (s *peerLease) canUseLease(detachNumber uint64) bool {
	return s.protocol.CanUseLease(detachNumber) && s.protocol.MirrorPosition >= s.requiredMirrorPosition
}

// hasUnexpiredLease reads the clocks itself, because the process may have been paused since the event began.
func (s *peerLease) hasUnexpiredLease() bool {
	clocks := &s.machine.options.Clocks
	return !clocks.MayAllStop && s.hasLeaseAfter(0) && s.environment.GetTime().Before(s.expiry) && clocks.readAll().GetMaxElapsed(s.requestClocks) < leaseDuration
}

// requireMirrorPosition takes the report that came with a lease.
func (s *peerLease) requireMirrorPosition(report *Report) {
	if s.requiredMirrorPosition == 0 && s.environment.GetRestartEpoch() != 0 {
		s.requiredMirrorPosition = report.Confirmation.LogPosition
	}
}

func (s *peerLease) handleProbe(reply func(*Reply)) {
	s.proposer.runAsLeader(func() { s.answerProbe(reply) })
}

func (s *peerLease) answerProbe(reply func(*Reply)) {
	isIssued := !s.isStopped && !s.protocol.IsDetached && s.confirmer.canServe()
	if isIssued {
		s.recordIssue(s.environment.GetTime())
	}
	reply(&Reply{HasLease: isIssued, IsLeasePartial: s.protocol.MayLackOwnSteps()})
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

// isRenewalDue is true at multiples of the interval, so that the shards of a node share their wake-ups and writes.
// The probe of a read replaces the next renewal, if its lease lasts until the following one is answered.
func (s *peerLease) isRenewalDue() bool {
	interval := s.getProbeInterval()
	if interval == 0 {
		return false
	}
	delay := interval - time.Duration(s.lastProbeTime.Nanosecond())%interval
	if s.hadWaiters && s.probeNumber == s.probeCount && delay+interval+2*s.lastRoundTrip < leaseDuration {
		delay += interval
	}
	return s.isDue(s.lastProbeTime.Add(delay))
}

func (s *peerLease) sendProbe() {
	if s.peer.isGone() || !s.confirmer.canExchange() {
		for _, callback := range s.callbacks {
			callback()
		}
		s.callbacks = nil
		return
	}
	hasWaiters := len(s.waiters)+len(s.callbacks) > 0
	if s.inFlightProbeCount > 0 && (!hasWaiters || s.inFlightProbeCount == maxProbesInFlight || !s.isDue(s.lastProbeTime.Add(s.lastRoundTrip/maxProbesInFlight))) {
		return
	}
	isUrgent := hasWaiters || s.isProbeRequested || s.peer.isAbsent && !s.peer.isOutOfService()
	if !isUrgent && !s.isRenewalDue() || !s.isDue(s.earliestProbeTime) {
		return
	}
	s.hadWaiters = hasWaiters
	s.probeCount++
	s.inFlightProbeCount++
	number, sendTime, sendClocks, waiters, callbacks := s.probeCount, s.now, s.machine.options.Clocks.readAll(), s.waiters, s.callbacks
	s.waiters, s.callbacks, s.lastProbeTime, s.isProbeRequested = nil, nil, sendTime, false
	s.peer.callPeer(&Call{IsProbe: true}, func(reply *Reply, err error) {
		s.inFlightProbeCount--
		if err == nil {
			s.lastRoundTrip = s.now.Sub(sendTime)
			s.sender.backlog.flow.RecordRoundTrip(s.now, s.lastRoundTrip)
		}
		switch {
		case err != nil:
			s.earliestProbeTime = s.now.Add(retryDelay)
		case number < s.probeNumber:
		case reply.HasLease:
			s.requireMirrorPosition(reply.Report)
			s.probeNumber, s.requestClocks = number, sendClocks
			s.isPartial = reply.IsLeasePartial
			s.expiry, s.detachNumber = sendTime.Add(leaseDuration), reply.Report.DetachNumber
		}
		for _, waiter := range waiters {
			if err == nil && waiter.isCurrent() {
				waiter.operation.probeResult = reply.Report.Confirmation
			}
			s.operations.resumeOperation(waiter)
		}
		for _, callback := range callbacks {
			callback()
		}
	})
}
