package liveness

import (
	"testing"
	"time"
)

// voteDelay is the specified value of minVoteDelayTicks.
const voteDelay = 400 * ms

func (s *simulation) setPeerHeardByWitness(isHeard bool) {
	for _, node := range s.listRunning(siteA) {
		node.peer.isHeardByWitness = isHeard
	}
}

func TestFirstStallOfPeerSiteGivesNoVerdict(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.stallRepeatedly(s.sites[siteB], hasNoVerdict, 1100*ms)
	})
}

func TestStallOfSiteThatWitnessHearsGivesNoVerdict(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.setPeerHeardByWitness(true)
		s.stallRepeatedly(s.sites[siteB], hasNoVerdict, 2*time.Second)
	})
}

func TestCutFromSiteThatWitnessHearsGivesVerdict(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.setPeerHeardByWitness(true)
		s.isCut = isCrossSite
		s.requireWithin(2430*ms+s.getPeerLag(), siteA, hasVerdict)
	})
}

func TestStaggeredStartOfPeerSiteGivesNoVerdict(t *testing.T) {
	runSeeds(t, newSimulation, func(s *simulation) {
		s.startNodes(s.sites[siteA]...)
		s.startNodes(s.sites[siteB][0])
		s.requireThroughout(3*time.Second, siteA, hasNoVerdict)
		s.startNodes(s.sites[siteB][1:]...)
		s.requireThroughout(5*time.Second, siteA, hasNoVerdict)
	})
}
