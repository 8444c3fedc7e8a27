package shard

import "serafin.example/store/internal/domain/failover"

// clusterversion.Initial has neither holds nor merges, so a new group would serve without the steps of a quarantined replica.
// While the site has such a replica, the seeder neither starts a shard nor answers "empty", and seeds only from a peer that has those steps.

// inspectQuarantine starts an attempt at clusterversion.Initial. It leaves s.sources nil, because that version has no format for them.
func (s *seeder) inspectQuarantine() {
	if s.environment.GetTime().Before(s.initialInspectionExpiry) {
		s.askPeer()
		return
	}
	attempt := s.attempt
	s.environment.InspectGroup(func(inspection GroupInspection, err error) {
		if err == nil {
			s.initialInspection, s.initialInspectionExpiry = &inspection, s.environment.GetTime().Add(sourcesLifetime)
		}
		switch {
		case s.attempt != attempt:
		case err != nil || s.machine.canRecover():
			s.abandonAttempt()
		default:
			s.askPeer()
		}
	})
}

// mayIgnoreSource reports whether the site may have an unmerged replica that s.sources does not list.
func (s *seeder) mayIgnoreSource() bool {
	return s.sources == nil && (s.initialInspection == nil || s.initialInspection.Sources.GetIsPending())
}

// seedIfCovered abandons the attempt unless the peer has every acknowledged step of the lost group. report is nil if the peer has sent none.
func (s *seeder) seedIfCovered(report *Report) {
	if report == nil {
		s.abandonAttempt()
		return
	}
	attempt, mirror := s.attempt, failover.Mirror{Closed: report.Closed, IsOpen: report.IsMirrorOpen}
	detachNumber := max(s.initialInspection.SourceDetachNumber, s.initialInspection.LostDetachNumber)
	s.environment.QueryGrants(func(grants failover.GrantState, err error) {
		switch {
		case s.attempt != attempt:
		case err != nil || s.machine.canRecover() || failover.DecideCoverage(s.machine.options.Site, mirror, &grants, detachNumber) < failover.CoveragePresumed:
			s.abandonAttempt()
		default:
			s.startSeeding(report)
		}
	})
}
