package liveness

import (
	"testing"
	"time"
)

const jitterSeedCount = 8

func (s *simulation) setHeardByWitness(isHeard bool) {
	for _, node := range s.nodes {
		node.peer.isHeardByWitness = isHeard
	}
}

// startLossySimulation loses so many packets that a node often receives nothing for longer than the timeout of a cut.
func startLossySimulation(t *testing.T, seed uint64) *simulation {
	s := startOverloadedSimulation(t, seed, 3, 3)
	s.setHeardByWitness(true)
	s.packetLossRate = 0.45
	return s
}

func TestLossyLinkToASiteThatTheWitnessHearsGivesNoVerdict(t *testing.T) {
	for seed := range uint64(jitterSeedCount) {
		startLossySimulation(t, seed).requireThroughout(time.Minute, siteA, hasNoVerdict)
	}
}

// The limit includes retransmissions that are in flight.
func TestCutOfALossyLinkGivesVerdict(t *testing.T) {
	for seed := range uint64(jitterSeedCount) {
		s := startLossySimulation(t, seed)
		s.isCut = isCrossSite
		s.requireWithin(24*time.Second, siteA, hasVerdict)
	}
}

func TestLossOfASiteBehindALossyLinkIsNotDelayedByItsJitter(t *testing.T) {
	for seed := range uint64(jitterSeedCount) {
		s := startLossySimulation(t, seed)
		s.killNodes(s.sites[siteB]...)
		s.setHeardByWitness(false)
		s.requireWithin(6*time.Second, siteA, hasVerdict)
	}
}

func TestDelayWithoutPacketLossDoesNotDelayTheVerdictOnACut(t *testing.T) {
	for name, causeSpike := range map[string]func(*simulation){
		"constant delay": func(s *simulation) {
			s.oneWayDelay += 200 * ms
			s.runFor(5 * time.Second)
		},
		"repeated stalls": func(s *simulation) {
			for range 4 {
				s.setPaused(true, s.sites[siteB]...)
				s.runFor(1200 * ms)
				s.setPaused(false, s.sites[siteB]...)
				s.runFor(300 * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(jitterSeedCount) {
				s := startSimulation(t, seed, 3, 3)
				s.setHeardByWitness(true)
				causeSpike(s)
				s.isCut = isCrossSite
				s.requireWithin(4*time.Second, siteA, hasVerdict)
			}
		})
	}
}
