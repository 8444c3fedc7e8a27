package clustertime

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/test/knownbug"
)

// suspensionRounds is the length of the suspension in suspendWithWitness.
const suspensionRounds = 12

func (s *simulation) stopProcesses(processes ...*simulatedProcess) {
	s.applyEvent("stop", processes, func(p *simulatedProcess) { p.clock = nil })
}

func (s *simulation) suspendProcesses(roundCount int, check func(*simulatedProcess), processes ...*simulatedProcess) {
	s.applyEvent("suspend", processes, func(p *simulatedProcess) { p.isSuspended = true })
	s.runRounds(roundCount, check)
	s.applyEvent("end suspension", processes, func(p *simulatedProcess) { p.isSuspended = false })
}

// slewForward advances the wall and steady clocks of processes by offset, at the maximum rate.
func (s *simulation) slewForward(offset time.Duration, check func(*simulatedProcess), processes ...*simulatedProcess) {
	s.applyEvent(fmt.Sprint("slew by ", offset), processes, func(p *simulatedProcess) { p.slewPerRound = maxSlewPerRound })
	s.runRounds(int(offset/maxSlewPerRound), check)
	s.applyEvent("end slew", processes, func(p *simulatedProcess) { p.slewPerRound = 0 })
}

func (s *simulation) setPartition(partitionIndex int, processes ...*simulatedProcess) {
	s.applyEvent(fmt.Sprint("partition ", partitionIndex), processes, func(p *simulatedProcess) { p.partitionIndex = partitionIndex })
}

func (s *simulation) runRollingRestart(check func(*simulatedProcess), processes ...*simulatedProcess) {
	for _, p := range processes {
		s.startProcesses(p)
		s.runRounds(4, check)
	}
}

// slewSuspendedClocksAfterLoss suspends a1, a2 and the witness, stops lostProcesses, and slews the three clocks to the true time.
func (s *simulation) slewSuspendedClocksAfterLoss(lostProcesses ...*simulatedProcess) {
	suspendedNodes := s.getLocation(0)[:2]
	s.suspendWithWitness(suspendedNodes...)
	s.runRounds(4, s.requireNoEarlyDeadline)
	s.stopProcesses(lostProcesses...)
	s.slewForward(suspensionRounds*roundInterval, s.requireNoEarlyDeadline, slices.Concat(suspendedNodes, s.getLocation(2))...)
}

func TestSurvivingSiteAppendsStepsAfterItsSuspendedClocksAreSlewed(t *testing.T) {
	knownbug.ExpectFailure(t, "QJ1", "the time is disputed or wrong")
	runSimulations(t, func(s *simulation) {
		s.slewSuspendedClocksAfterLoss(s.getLocation(1)...)
		s.runRounds(5, s.requireNoWrongStepTime)
		s.runRounds(5, s.requireUndisputedTime)
	})
}

func TestRestartOfTheWholeSurvivingSiteEndsTheDisputeOfASlewedProof(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.slewSuspendedClocksAfterLoss(s.getLocation(1)...)
		s.startProcesses(s.getLocation(0)...)
		s.runRounds(5, s.requireUndisputedTime)
	})
}

func TestDecommissionedNodeDoesNotCountTowardTheRunningMajority(t *testing.T) {
	siteA, siteB := listSiteNodes(ids.SiteA, 3), listSiteNodes(ids.SiteB, 4)
	reports := []clockReport{{node: siteA[0], wall: newExactSample(right)}, {node: siteB[0], wall: newExactSample(right)}}
	bounds := map[ids.NodeID]time.Duration{siteB[1]: right, siteB[3]: right}
	nodes, _ := findRunningMajority(reports, bounds, right, slices.Concat(siteA[1:], siteB[:3], []ids.NodeID{ids.Witness}))
	require.Empty(t, nodes, "b4 is no source")
	nodes, _ = findRunningMajority(reports, bounds, right, slices.Concat(siteA[1:], siteB[:2], siteB[3:], []ids.NodeID{ids.Witness}))
	require.Len(t, nodes, 4, "b4 is a silent source")
}

// The silent processes are site b and a3.
func TestSilentMajorityDoesNotRaiseTheTimeAboveAllWallClocks(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.slewSuspendedClocksAfterLoss(s.processes[2 : 2*clocksPerSite]...)
		s.runRounds(10, s.requireNoWrongStepTime)
		s.startProcesses(s.processes[2 : 2*clocksPerSite]...)
		s.runRounds(4, s.requireNoWrongStepTime)
		s.runRounds(2, s.requireUndisputedTime)
	})
}

func TestSlewOfOneSiteAfterASuspensionOfTheWitnessStopsNoStep(t *testing.T) {
	knownbug.ExpectFailure(t, "QJ3", "the time is disputed or wrong")
	runSimulations(t, func(s *simulation) {
		witness := s.getLocation(2)
		s.startProcesses(s.processes...)
		s.runRounds(3, s.requireUndisputedTime)
		s.stopProcesses(s.getLocation(1)...)
		s.suspendProcesses(3, s.requireUndisputedTime, witness...)
		s.runRounds(2, s.requireNoEarlyDeadline)
		s.slewForward(2500*time.Millisecond, s.requireNoEarlyDeadline, s.getLocation(0)...)
		s.applyEvent("set", witness, func(p *simulatedProcess) { p.reading.Wall = s.now })
		s.startProcesses(s.getLocation(1)...)
		s.runRounds(20, s.requireNoEarlyDeadline)
		s.runRounds(2, s.requireUndisputedTime)
	})
}

func TestRestartedNodeDoesNotTakeTheSlewedTimeOfTheOtherSite(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		siteA, siteB := s.getLocation(0), s.getLocation(1)
		s.startProcesses(s.processes[:2*clocksPerSite]...)
		s.runRounds(3, s.requireUndisputedTime)
		s.suspendProcesses(suspensionRounds, s.requireUndisputedTime, siteA...)
		s.runRounds(4, s.requireNoEarlyDeadline)
		s.slewForward(5*time.Second, s.requireNoEarlyDeadline, siteA...)
		s.runRollingRestart(func(p *simulatedProcess) {
			if slices.Contains(siteB, p) {
				s.requireNoWrongStepTime(p)
			}
		}, siteB...)
	})
}

func TestRollingRestartAfterASlewOfAnIsolatedSiteExpiresNoEnvelopeEarly(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		siteA := s.getLocation(0)
		s.startProcesses(s.processes...)
		s.runRounds(3, s.requireUndisputedTime)
		s.setPartition(1, siteA...)
		s.suspendProcesses(3, s.requireNoEarlyDeadline, siteA[0])
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.slewForward(8*time.Second, nil, siteA...)
		s.stopProcesses(s.getLocation(2)...)
		s.setPartition(0, siteA...)
		s.runRounds(4, s.requireNoEarlyDeadline)
		s.runRollingRestart(s.requireNoEarlyDeadline, s.getLocation(1)...)
		s.runRounds(6, s.requireNoEarlyDeadline)
	})
}

// During the slew, a4 agrees with both site b and its two neighbors, which are over tolerance from site b.
func TestSlewedLeadsDoNotRaiseATimeThatIsConfirmedAtTheTolerance(t *testing.T) {
	runSimulationsOfSize(t, 5, func(s *simulation) {
		siteA := s.getLocation(0)
		s.startProcesses(s.processes[:2*len(siteA)]...)
		s.runRounds(3, s.requireUndisputedTime)
		s.suspendProcesses(6, s.requireNoEarlyDeadline, siteA[:2]...)
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.suspendProcesses(5, s.requireNoEarlyDeadline, siteA[3])
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.slewForward(8*time.Second, s.requireNoEarlyDeadline, siteA...)
	})
}

// The stopped clocks of site a and the witness outvote site b, whose leads dispute their time.
func TestSiteThatStoppedClocksHaveOutvotedStillBoundsTheEarliestTime(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		siteA := s.getLocation(0)
		s.suspendWithWitness(siteA...)
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.stopProcesses(s.getLocation(2)...)
		s.setPartition(1, siteA...)
		s.slewForward(suspensionRounds*roundInterval+5*time.Second, nil, siteA...)
		s.setPartition(0, siteA...)
		s.runRounds(4, s.requireNoEarlyDeadline)
	})
}

// One site's time server slews it. The check omits that site while it is isolated, because only its own clocks then show the time.
func TestRandomSlewsCutsAndRollingRestartsAfterSuspensionsExpireNoEnvelopeEarly(t *testing.T) {
	for _, siteSize := range []int{3, 5} {
		runSimulationsOfSize(t, siteSize, func(s *simulation) {
			slewedSite, witness := s.getLocation(s.random.IntN(2)), s.getLocation(2)
			check := func(p *simulatedProcess) {
				if p.partitionIndex == 0 {
					s.requireNoEarlyDeadline(p)
				}
			}
			pauseOrResumeWitness := func() {
				isPaused := s.random.IntN(2) == 0
				s.applyEvent(fmt.Sprint("set isPaused to ", isPaused), witness, func(p *simulatedProcess) { p.isPaused = isPaused })
			}
			s.enableFailureDetectors()
			s.startProcesses(s.processes...)
			s.runRounds(3, s.requireUndisputedTime)
			for range 2 {
				s.setPartition(s.random.IntN(2), slewedSite...)
				pauseOrResumeWitness()
				candidates := slices.Concat(slewedSite, witness)
				s.suspendProcesses(3+s.random.IntN(10), check, s.pickProcesses(candidates, 1+s.random.IntN(len(candidates)))...)
				s.runRounds(3, check)
				s.slewForward(time.Duration(s.random.IntN(9))*time.Second, check, slewedSite...)
				pauseOrResumeWitness()
				s.setPartition(0, slewedSite...)
				// A node that rejects the sample of this round keeps the estimate of its isolation.
				s.runRounds(1, func(p *simulatedProcess) {
					if !slices.Contains(slewedSite, p) {
						check(p)
					}
				})
				s.runRounds(1+s.random.IntN(4), check)
				for _, siteIndex := range s.random.Perm(2) {
					s.runRollingRestart(check, s.getLocation(siteIndex)...)
				}
			}
		})
	}
}

// The samples of the restarted site can omit the two nodes that hold the suspensionProof.
func TestRestartedSiteOfFiveFindsTheProofOfItsSuspensionWithoutAComparison(t *testing.T) {
	knownbug.ExpectFailure(t, "LE2", "a step has a wrong time")
	runSimulationsOfSize(t, 5, func(s *simulation) {
		site, peerSite := s.getLocation(0), s.getLocation(1)
		s.suspendWithWitness(site...)
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.stopProcesses(peerSite[2:]...)
		s.startProcesses(site...)
		s.runRounds(3, s.requireNoWrongStepTime)
	})
}

// Site a slews ahead, and a later suspension of most of its nodes makes their wall clocks agree with the suspended witness.
func TestSlewedSiteThatAgreesWithASuspendedWitnessExpiresNoEnvelopeEarly(t *testing.T) {
	knownbug.ExpectFailure(t, "QY4", "an envelope expires early")
	runSimulationsOfSize(t, 5, func(s *simulation) {
		siteA, witness := s.getLocation(0), s.getLocation(2)
		s.suspendWithWitness(siteA[2], siteA[4])
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.setPaused(true, witness...)
		s.slewForward(6*time.Second, s.requireNoEarlyDeadline, siteA...)
		s.suspendProcesses(suspensionRounds+6, s.requireNoEarlyDeadline, siteA[0], siteA[1], siteA[3])
		s.runRounds(3, s.requireNoEarlyDeadline)
		s.setPaused(false, witness...)
		s.runRounds(10, s.requireNoEarlyDeadline)
	})
}

func TestSiteAppendsStepsInACutAfterASuspensionOfTwoNodesAndTheWitness(t *testing.T) {
	knownbug.ExpectFailure(t, "QZ6", "the time is disputed or wrong")
	runSimulations(t, func(s *simulation) {
		s.suspendWithWitness(s.getLocation(0)[:2]...)
		s.runRounds(5, s.requireNoEarlyDeadline)
		s.setPartition(1, s.getLocation(1)...)
		s.runRounds(10, s.requireNoEarlyDeadline)
		s.runRounds(5, s.requireUndisputedTime)
	})
}
