package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const jitterSeedCount = 8

func (s *simulation) setHeardByWitness(isHeard bool) {
	for _, node := range s.nodes {
		node.peer.isHeardByWitness = isHeard
	}
}

// startLossySimulation loses so many packets that a node often receives nothing for longer than the timeout of a cut.
func startLossySimulation(t *testing.T, seed uint64) *simulation {
	s := startSimulation(t, seed, 3, 3)
	s.setHeardByWitness(true)
	s.oneWayDelay += 200 * ms
	s.packetLossRate = 0.3
	s.runFor(10 * time.Second)
	s.packetLossRate = 0.4
	return s
}

// Some silences still exceed what the earlier replies justify. Without jitterDetector, 35 seeds have a verdict.
func TestLossyLinkToASiteThatTheWitnessHearsRarelyGivesAVerdict(t *testing.T) {
	const seedCount, maxVerdictCount = 40, 15
	verdictCount := 0
	for seed := range uint64(seedCount) {
		s := startLossySimulation(t, seed)
		for deadline := s.now + time.Minute; s.now < deadline; s.advanceStep() {
			if !s.holdsForAll(siteA, hasNoVerdict) {
				verdictCount++
				break
			}
		}
	}
	require.LessOrEqual(t, verdictCount, maxVerdictCount)
}

// The limit includes retransmissions that are in flight.
func TestCutOfALossyLinkGivesVerdict(t *testing.T) {
	for seed := range uint64(jitterSeedCount) {
		s := startLossySimulation(t, seed)
		s.isCut = isCrossSite
		s.requireWithin(7*time.Second, siteA, hasVerdict)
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
