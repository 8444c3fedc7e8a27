package nodehealth

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth/nodehealthtest"
)

type silentNodes []ids.NodeID

func (s silentNodes) CheckSilence(node ids.NodeID) bool { return slices.Contains(s, node) }

func TestStateIsTheWorstOfAllReports(t *testing.T) {
	getNode := func(number uint16) ids.NodeID { return ids.NewNodeID(ids.SiteA, number) }
	self, healthy, degraded, suspect, down, peer := getNode(1), getNode(2), getNode(3), getNode(4), getNode(5), ids.NewNodeID(ids.SiteB, 1)
	health := New(self, nodehealthtest.Liveness{IsNodeUp: func(node ids.NodeID) bool { return node != down }, IsPeerGone: func() bool { return true }})
	health.SetProber(silentNodes{suspect, down})
	changeCount := 0
	health.Subscribe(func() { changeCount++ })
	for range 2 {
		health.SetDegradedNodes(map[ids.NodeID]Reason{self: ReasonDiskFull, degraded: ReasonDiskFull, suspect: ReasonDiskFull, down: ReasonDiskFull})
	}
	require.Equal(t, 1, changeCount)
	for node, expected := range map[ids.NodeID]State{self: Healthy, healthy: Healthy, degraded: Degraded, suspect: Suspect, down: Down, peer: Down} {
		require.Equal(t, expected, health.GetState(node), "node %s", node)
	}
	require.True(t, health.IsDegraded(self), "a degraded node must give up its leaderships")
}
