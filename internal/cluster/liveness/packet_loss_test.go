package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/net/transport"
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
	requireNoVerdictOnOverloadedLink(t, 0.3)
}

func startOverloadedSimulation(t *testing.T, seed uint64, sizeA, sizeB int) *simulation {
	s := startSimulation(t, seed, sizeA, sizeB)
	s.oneWayDelay += 200 * ms
	s.packetLossRate = 0.3
	s.requireThroughout(10*time.Second, siteA, hasNoVerdict)
	return s
}

// The limit includes retransmissions that are in flight, and the extension for starvation.
func TestLossOfSiteBehindOverloadedLinkGivesVerdict(t *testing.T) {
	for seed := range uint64(8) {
		s := startOverloadedSimulation(t, seed, 3, 3)
		s.killNodes(s.sites[siteB]...)
		s.requireWithin(6*time.Second, siteA, hasVerdict)
	}
}

func TestLossOfMostOfSiteBehindOverloadedLinkGivesVerdict(t *testing.T) {
	for seed := range uint64(8) {
		s := startOverloadedSimulation(t, seed, 3, 3)
		s.killNodes(s.drawNodes(siteB, 2)...)
		s.requireWithin(24*time.Second, siteA, hasVerdict)
		s.requireThroughout(10*time.Second, siteA, hasVerdict)
	}
}

func TestRequestsOfPeerSiteDelayVerdictOnlyForMaxReplyGap(t *testing.T) {
	s := startSimulation(t, 0, 3, 3)
	s.oneWayDelay += 200 * ms
	s.runFor(30 * time.Second)
	s.isCut = isCrossSite
	receiveRequest := func(node *simulatedNode) { node.peer.recordTraffic(transport.PeerTraffic{HasRequest: true}) }
	s.requireThroughout(4500*ms, siteA, func(node *simulatedNode) bool {
		receiveRequest(node)
		return hasNoVerdict(node)
	})
	for deadline := s.now + 1500*ms; s.now < deadline; s.advanceStep() {
		for _, node := range s.listRunning(siteA) {
			receiveRequest(node)
		}
	}
	require.True(t, s.holdsForAll(siteA, hasVerdict))
}

func TestSilentConnectionsAreResetOnlyWithoutOtherTraffic(t *testing.T) {
	for _, hasTraffic := range []bool{true, false} {
		s := startSimulation(t, 0, 3, 3)
		s.isCut = isCrossSite
		peer := s.listRunning(siteA)[0].peer
		for deadline := s.now + 2500*ms; s.now < deadline; s.advanceStep() {
			peer.recordTraffic(transport.PeerTraffic{HasReply: hasTraffic})
		}
		require.Equal(t, hasTraffic, peer.countTargets(func(t *target) bool { return t.isConnected }) == len(peer.targets))
		require.Equal(t, hasTraffic, peer.congestion.missingPromptReplyCount > 0)
	}
}
