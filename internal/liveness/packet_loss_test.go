package liveness

import (
	"testing"
	"time"

	"serafin.example/store/test/knownbug"
)

// requireNoVerdictOnOverloadedLink adds a queue of 400 ms to the round trip. Both sites keep running.
func requireNoVerdictOnOverloadedLink(t *testing.T, packetLossRate float64) {
	for seed := range uint64(8) {
		s := startSimulation(t, seed, 3, 3)
		s.oneWayDelay += 200 * ms
		s.packetLossRate = packetLossRate
		s.requireThroughout(time.Minute, siteA, hasNoVerdict)
	}
}

func TestOverloadedLinkWithoutPacketLossGivesNoVerdict(t *testing.T) {
	requireNoVerdictOnOverloadedLink(t, 0)
}

func TestOverloadedLinkWithPacketLossGivesNoVerdict(t *testing.T) {
	knownbug.ExpectFailure(t, "RT1")
	requireNoVerdictOnOverloadedLink(t, 0.3)
}
