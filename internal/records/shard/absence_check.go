package shard

import (
	"slices"
	"time"

	"serafin.example/store/internal/domain/failover"
)

// A Takeover frees a key in doubt only while the peer has not returned. This site may have been paused since it last
// looked, so the evidence for that must be newer than the request (journal/bugs/resumed-site-trusts-old-takeover.md).

// absenceProbeTimeout limits the probe of a site that is gone. A create may wait for two probes within its own timeout.
const absenceProbeTimeout = 750 * time.Millisecond

// absenceCheck lets the creates of a shard share one call at a time.
type absenceCheck struct {
	// waiters need the result of a call that is sent after they arrived.
	waiters    []suspension
	isInFlight bool
}

// ensurePeerIsStillAbsent suspends o unless its absence check has passed, or the peer is gone and the replica has no witness.
func (s *operationScheduler) ensurePeerIsStillAbsent(o *operation) bool {
	if o.isPeerAbsenceConfirmed || s.peer.isGone() && s.machine.options.IsWitnessResponsive == nil {
		return true
	}
	s.absenceCheck.waiters = append(s.absenceCheck.waiters, o.suspend())
	return false
}

// startAbsenceCheck asks the witness about a site that is gone, and the peer's group if the witness is silent or that group was empty or suspended.
func (s *operationScheduler) startAbsenceCheck() {
	check := &s.absenceCheck
	check.waiters = slices.DeleteFunc(check.waiters, func(waiter suspension) bool { return !waiter.isCurrent() })
	if check.isInFlight || len(check.waiters) == 0 {
		return
	}
	waiters := check.waiters
	check.waiters, check.isInFlight = nil, true
	finishCheck := func(isAbsent bool) {
		check.isInFlight, s.now = false, s.environment.GetTime()
		for _, waiter := range waiters {
			switch {
			case s.isStopped || !waiter.isCurrent():
			case isAbsent:
				waiter.operation.isPeerAbsenceConfirmed = true
				s.resumeOperation(waiter)
			default:
				// No denial is committed, because it would outlast a second loss of the peer.
				s.parkOperation(waiter.operation)
			}
		}
	}
	if s.peer.isGone() && s.failover.isWitnessSilent() {
		// Both conditions may date from before a pause of this site.
		s.environment.CallPeer(&Call{IsProbe: true, Report: s.peer.newReport()}, absenceProbeTimeout, func(reply *Reply, err error) { finishCheck(err != nil || cannotAcceptKeys(reply)) })
		return
	}
	if s.peer.isGone() {
		s.environment.QueryGrants(func(grants failover.GrantState, err error) { finishCheck(err == nil && !grants.MayPeerSiteRun) })
		return
	}
	s.peer.callPeer(&Call{IsProbe: true}, func(reply *Reply, _ error) { finishCheck(cannotAcceptKeys(reply)) })
}

// cannotAcceptKeys takes the reply to a probe, which may be nil. An unconfirmed group accepts new keys once it has detached.
func cannotAcceptKeys(reply *Reply) bool {
	return reply != nil && (reply.IsEmpty || reply.IsHalted || reply.Report.GetIsSuspended() && !reply.Report.IsDetached)
}
