package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// failPrechecks reports a failed precheck from each of callers to each of callees.
func (s *simulation) failPrechecks(callers, callees []ids.NodeID) {
	for _, caller := range callers {
		node := s.nodes[caller]
		for _, callee := range callees {
			s.applyEvent(node, func() { node.peer.recordPrecheckFailure(callee) })
		}
	}
}

func TestOneFailedPrecheckGivesVerdictUntilLargePacketsPass(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.dropsLargePackets = true
		s.failPrechecks(s.drawNodes(siteA, 1), s.drawNodes(siteB, 1))
		s.requireWithin(30*time.Second, siteA, hasVerdict)
		s.requireThroughout(15*time.Second, siteA, hasVerdict)
		s.dropsLargePackets = false
		s.requireWithin(6*time.Second, siteA, hasNoVerdict)
		s.requireWithin(10*time.Second, siteA, findsUp(s.sites[siteB]...))
		s.runFor(5 * time.Second)
		s.mtuCheckCount = 0
		s.requireThroughout(5*time.Second, siteA, hasNoVerdict)
		require.Zero(s.t, s.mtuCheckCount)
	})
}

func TestSlowMTUChecksLeaveNodesUp(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.mtuCheckDelay = 8 * time.Second
		for range 10 {
			s.failPrechecks(s.sites[siteA], s.sites[siteB])
			s.requireThroughout(2*time.Second, siteA, findsUp(s.sites[siteB]...))
		}
		require.Positive(s.t, s.mtuCheckCount)
	})
}

func TestPrechecksThatFailInACutCauseNoMTUCheck(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.isCut = isCrossSite
		s.runFor(3 * time.Second)
		s.failPrechecks(s.sites[siteA], s.sites[siteB])
		s.healCuts()
		s.runFor(8 * time.Second)
		require.Zero(s.t, s.mtuCheckCount)
	})
}
