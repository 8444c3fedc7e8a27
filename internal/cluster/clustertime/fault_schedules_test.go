package clustertime

import (
	"slices"
	"testing"
	"time"

	"serafin.example/store/internal/base/ids"
)

func (s *simulation) startProcesses(processes ...*simulatedProcess) {
	s.applyEvent("start", processes, (*simulatedProcess).startProcess)
}

func (s *simulation) setPaused(isPaused bool, processes ...*simulatedProcess) {
	for _, p := range processes {
		p.isPaused = isPaused
	}
}

func TestColdStartWithAWrongSiteMeasuresNoSuspension(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		siteA, siteB, witness := s.getLocation(0), s.getLocation(1), s.getLocation(2)
		s.applyEvent("step", siteA, func(p *simulatedProcess) { p.reading.Wall += day })
		s.startProcesses(siteB...)
		s.runRounds(2, nil)
		s.startProcesses(siteA...)
		for _, isPaused := range []bool{false, true, false, true} {
			s.setPaused(isPaused, siteB[2])
			s.runRounds(2, s.requireTrueTimeInBounds)
		}
		s.startProcesses(witness...)
		s.runRounds(2, s.requireUndisputedTime)
		s.setPaused(true, witness...)
		s.runRounds(2, s.requireUndisputedTime)
	})
}

func TestOneClockOfTheOtherSiteConfirmsNoTime(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.startProcesses(s.processes...)
		s.runRounds(2, s.requireUndisputedTime)
		s.applyEvent("step", s.processes[:clocksPerSite+1], func(p *simulatedProcess) { p.reading.Wall += day })
		s.runRounds(5, s.requireUndisputedTime)
	})
}

func TestSlewedSiteDisputesDeadlinesAndTokensWithoutTheWitness(t *testing.T) {
	for _, slew := range []time.Duration{maxSlewPerRound, -maxSlewPerRound} {
		runSimulations(t, func(s *simulation) {
			s.startProcesses(s.processes[:2*clocksPerSite-1]...)
			s.runRounds(2, s.requireUndisputedTime)
			s.applyEvent("slew", s.getLocation(0), func(p *simulatedProcess) { p.slewPerRound = slew })
			s.runRounds(70, func(p *simulatedProcess) {
				s.requireTrueTimeInBounds(p)
				hasPassed, isDisputed := p.clock.JudgeDeadline(s.getTrueTime(-maxTimeError))
				s.requireCondition(p, hasPassed || isDisputed, "an expired token is accepted")
			})
		})
	}
}

func TestResumedSiteTakesTheTimeOfRestartedPeers(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.startProcesses(s.processes[:2*clocksPerSite]...)
		s.runRounds(2, s.requireUndisputedTime)
		s.applyEvent("suspend", s.getLocation(0), func(p *simulatedProcess) { p.isSuspended = true })
		for _, p := range s.getLocation(1) {
			s.startProcesses(p)
			s.runRounds(10, s.requireUndisputedTime)
		}
		s.applyEvent("end suspension", s.getLocation(0), func(p *simulatedProcess) { p.isSuspended = false })
		s.runRounds(1, s.requireTrueTimeInBounds)
		s.runRounds(5, s.requireUndisputedTime)
	})
}

func TestSiteWithMoreRunningClocksDoesNotSlewTheOtherSite(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.startProcesses(s.processes[:2*clocksPerSite-1]...)
		s.runRounds(2, s.requireUndisputedTime)
		s.applyEvent("slew", s.getLocation(0), func(p *simulatedProcess) { p.slewPerRound = maxSlewPerRound })
		s.runRounds(30, func(p *simulatedProcess) {
			s.requireCondition(p, p.node.GetSite() == ids.SiteA || p.clock.GuessTime().Equal(s.getTrueTime(0)), "site b has left its right time")
		})
	})
}

// suspendWithWitness suspends nodes and the witness for 12 rounds.
func (s *simulation) suspendWithWitness(nodes ...*simulatedProcess) {
	s.startProcesses(s.processes...)
	s.runRounds(3, s.requireUndisputedTime)
	suspended := slices.Concat(nodes, s.getLocation(2))
	s.applyEvent("suspend", suspended, func(p *simulatedProcess) { p.isSuspended = true })
	s.runRounds(12, s.requireUndisputedTime)
	s.applyEvent("end suspension", suspended, func(p *simulatedProcess) { p.isSuspended = false })
}

func TestRunningClocksOfBothSitesCorrectASuspensionOfTwoNodesAndTheWitness(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.suspendWithWitness(s.getLocation(s.random.IntN(2))[:2]...)
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.runRounds(20, func(p *simulatedProcess) {
			agreed, isCertain := p.clock.ReadTime()
			s.requireCondition(p, isCertain && agreed.Sub(s.getTrueTime(0)).Abs() < maxTimeError, "the time is uncertain or wrong")
		})
	})
}

func TestPauseOfTheWitnessAfterItsSuspensionWithTwoNodesHidesNoDeadline(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.suspendWithWitness(s.getLocation(s.random.IntN(2))[:2]...)
		s.runRounds(5, s.requireNoEarlyDeadline)
		for _, isPaused := range []bool{true, false} {
			s.setPaused(isPaused, s.getLocation(2)...)
			s.runRounds(5, s.requireTrueTimeInBounds)
		}
	})
}

func TestSuspensionOfThreeOfFiveNodesAndTheWitnessBackdatesNoStep(t *testing.T) {
	runSimulationsOfSize(t, 5, func(s *simulation) {
		site := s.getLocation(0)
		s.suspendWithWitness(site[0], site[1], site[3])
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.runRounds(20, func(p *simulatedProcess) {
			agreed, isCertain := p.clock.ReadTime()
			s.requireCondition(p, !isCertain || agreed.Sub(s.getTrueTime(0)).Abs() < maxTimeError, "a step is backdated")
		})
	})
}

// One node is suspended while the time server of its site slews the other clocks by over tolerance.
func TestSlewDuringASuspensionOfOneNodeIsNoLead(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		site := s.getLocation(s.random.IntN(2))
		s.startProcesses(s.processes...)
		s.applyEvent("slew", site, func(p *simulatedProcess) { p.slewPerRound = maxSlewPerRound })
		s.runRounds(10, s.requireUndisputedTime)
		s.applyEvent("suspend", site[:1], func(p *simulatedProcess) { p.isSuspended = true })
		s.runRounds(20, s.requireUndisputedTime)
		s.applyEvent("end suspension", site[:1], func(p *simulatedProcess) { p.isSuspended = false })
		s.runRounds(5, s.requireUndisputedTime)
	})
}

// The restarted site and the witness are a majority, which can end each round before the other site replies.
func TestOutsideRoundOfARestartedSiteFindsTheProofOfItsSuspension(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		site, peerSite := s.getLocation(0), s.getLocation(1)
		s.suspendWithWitness(site...)
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.startProcesses(site...)
		s.setPaused(true, peerSite...)
		restarted, peer := site[0], peerSite[0]
		s.runRound(restarted)
		source, version := restarted.clock.GetFreshnessSource(), peer.clock.GetFreshnessSource().GetVersion(restarted.node, nil)
		s.requireCondition(restarted, !source.IsCurrent(peer.node, version), "the outside round starts no comparison")
		s.setPaused(false, peerSite...)
		restarted.clock.joinComparison(true, nil)
		s.runRound(restarted)
		s.requireNoWrongStepTime(restarted)
		s.requireCondition(restarted, source.IsCurrent(peer.node, version), "a known proof starts a comparison")
	})
}
