package shard

import (
	"slices"

	"serafin.example/store/internal/domain/failover"
)

// A Takeover frees a key in doubt only while the peer has not returned. This site may have been paused since it last
// looked, so the evidence for that must be newer than the request (journal/bugs/resumed-site-trusts-old-takeover.md).

// absenceCheck lets the creates of a shard share one call at a time.
type absenceCheck struct {
	// waiters need the result of a call that is sent after they arrived.
	waiters    []suspension
	isInFlight bool
}

// ensurePeerIsStillAbsent suspends o unless its absence check has passed, or no process outside the site can answer one.
func (s *operationScheduler) ensurePeerIsStillAbsent(o *operation) bool {
	lacksWitness := s.machine.options.IsWitnessResponsive == nil || s.failover.isWitnessSilent()
	if o.isPeerAbsenceConfirmed || s.peer.isGone() && lacksWitness {
		return true
	}
	s.absenceCheck.waiters = append(s.absenceCheck.waiters, o.suspend())
	return false
}

// startAbsenceCheck asks the witness about a site that is gone, and otherwise the peer's group, which was empty or suspended.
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
	if s.peer.isGone() {
		s.environment.QueryGrants(func(grants failover.GrantState, err error) { finishCheck(err == nil && !grants.MayPeerSiteRun) })
		return
	}
	s.peer.callPeer(&Call{IsProbe: true}, func(reply *Reply, _ error) {
		// An unconfirmed group accepts new keys once it has detached.
		finishCheck(reply != nil && (reply.IsEmpty || reply.IsHalted || reply.Report.GetIsSuspended() && !reply.Report.IsDetached))
	})
}
