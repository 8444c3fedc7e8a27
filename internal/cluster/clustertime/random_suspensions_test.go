package clustertime

import (
	"slices"
	"testing"

	"serafin.example/store/internal/base/ids"
)

// requireNoWrongStepTime accepts an uncertain time, at which no step is appended.
func (s *simulation) requireNoWrongStepTime(p *simulatedProcess) {
	s.requireNoEarlyDeadline(p)
	agreed, isCertain := p.clock.ReadTime()
	s.requireCondition(p, !isCertain || agreed.Sub(s.getTrueTime(0)).Abs() < maxTimeError, "a step has a wrong time")
}

func (s *simulation) pickProcesses(candidates []*simulatedProcess, count int) (picked []*simulatedProcess) {
	for _, index := range s.random.Perm(len(candidates))[:count] {
		picked = append(picked, candidates[index])
	}
	return picked
}

// countConfirmed returns the number of running processes with a confirmed time, which alone hold a suspensionProof.
func countConfirmed(processes []*simulatedProcess) (confirmedCount int) {
	for _, p := range processes {
		if p.isRunning() && p.clock.getOwnReport(p.clock.latest.Load(), p.reading).isConfirmed {
			confirmedCount++
		}
	}
	return confirmedCount
}

func (s *simulation) enableFailureDetectors() {
	for _, p := range s.processes {
		p.isUp = func(node ids.NodeID) bool {
			return slices.ContainsFunc(s.processes, func(other *simulatedProcess) bool { return other.node == node && other.isRunning() })
		}
	}
}

// compareAllClocksAfterSiteRestart covers a site without a confirmed time. The samples of its nodes may include no process with a suspensionProof.
// TestRestartedSiteOfFiveFindsTheProofOfItsSuspensionWithoutAComparison shows that open part of LE2.
func (s *simulation) compareAllClocksAfterSiteRestart() {
	for siteIndex := range 2 {
		if site := s.getLocation(siteIndex); len(site) > clocksPerSite && countConfirmed(site) <= len(site)/2 {
			for _, p := range s.processes {
				if p.isRunning() && countConfirmed([]*simulatedProcess{p}) == 0 {
					p.clock.joinComparison(true, nil)
				}
			}
		}
	}
}

func (s *simulation) resumeOrStartProcesses() {
	s.applyEvent("resume or start", s.processes, func(p *simulatedProcess) {
		if p.isPaused = false; p.clock == nil {
			p.startProcess()
		}
	})
}

// requireRecoveryAfterClocksAreSet also requires that no process keeps a lead, which makes its rounds read all clocks.
func (s *simulation) requireRecoveryAfterClocksAreSet() {
	s.applyEvent("set", s.processes, func(p *simulatedProcess) {
		p.reading.Wall = s.now
		// A later sample could otherwise measure the suspension against a baseline that precedes it.
		p.clock.joinComparison(true, nil)
	})
	s.runRounds(4, s.requireNoEarlyDeadline)
	s.runRounds(2, func(p *simulatedProcess) {
		s.requireUndisputedTime(p)
		s.requireCondition(p, len(p.clock.suspensions.leads) == 0, "a lead remains")
	})
}

// The witness and a majority of one site, or all of it, are suspended. One process is silent in the first rounds after that.
// Then any process fails, as long as one node with a confirmed time keeps running, and one wall clock is stepped.
func TestRandomFaultsAfterASuspensionWithTheWitnessBackdateNoStep(t *testing.T) {
	for _, siteSize := range []int{3, 5} {
		runSimulationsOfSize(t, siteSize, func(s *simulation) {
			s.enableFailureDetectors()
			s.suspendWithWitness(s.pickProcesses(s.getLocation(s.random.IntN(2)), siteSize-s.random.IntN(siteSize/2+1))...)
			s.applyEvent("pause", s.pickProcess(), func(p *simulatedProcess) { p.isPaused = true })
			s.runRounds(3, s.requireNoEarlyDeadline)
			stepped := s.pickProcess()
			for range 12 {
				s.runRounds(1+s.random.IntN(4), s.requireNoWrongStepTime)
				if s.random.IntN(6) == 0 {
					s.applyEvent("step", stepped, func(p *simulatedProcess) { p.reading.Wall += day })
				}
				if s.injectProcessFault(); countConfirmed(s.processes) == 0 {
					return
				}
				s.compareAllClocksAfterSiteRestart()
			}
			s.resumeOrStartProcesses()
			s.compareAllClocksAfterSiteRestart()
			s.runRounds(3, s.requireNoWrongStepTime)
			s.requireRecoveryAfterClocksAreSet()
		})
	}
}

// A minority of all machines is suspended, of which no site is a subset. Then one process at a time is restarted or silent.
func TestRandomSuspensionOfAMinorityOfAllMachinesStopsNoStep(t *testing.T) {
	for _, siteSize := range []int{3, 5} {
		runSimulationsOfSize(t, siteSize, func(s *simulation) {
			s.suspendWithWitness(s.pickProcesses(s.processes[:2*siteSize], siteSize-1)...)
			s.runRounds(3, s.requireNoEarlyDeadline)
			for range 12 {
				s.runRounds(1+s.random.IntN(4), func(p *simulatedProcess) {
					s.requireNoWrongStepTime(p)
					_, isCertain := p.clock.ReadTime()
					s.requireCondition(p, isCertain, "the time is uncertain")
				})
				s.setPaused(false, s.processes...)
				if s.random.IntN(2) == 0 {
					s.startProcesses(s.pickProcess()...)
				} else {
					s.applyEvent("pause", s.pickProcess(), func(p *simulatedProcess) { p.isPaused = true })
				}
			}
			s.resumeOrStartProcesses()
			s.requireRecoveryAfterClocksAreSet()
		})
	}
}
