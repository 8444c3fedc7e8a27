package rollback

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/freshness"
	"serafin.example/store/test/knownbug"
)

// exchangeMarker makes the part of a freshness round that concerns one observer.
func exchangeMarker(node *testNode, observer *Observer) (isCurrent bool) {
	source := node.GetFreshnessSource()
	return source.IsCurrent(siteNodes[1], observer.answerMarker(self, source.NewQuery(siteNodes[1])))
}

func TestNodeThatIsRestoredWithItsMemoryCompletesNoFreshnessRound(t *testing.T) {
	for name, restoreNode := range map[string]func(*testing.T, *testNode, *Observer){
		"after a round": func(t *testing.T, node *testNode, neighbor *Observer) {
			var markers sentMarkers
			node.updateState(func() { markers = maps.Clone(node.markers) })
			require.True(t, exchangeMarker(node, neighbor))
			require.True(t, exchangeMarker(node, neighbor))
			node.updateState(func() { node.markers[siteNodes[1]] = markers[siteNodes[1]] })
		},
		"after a write": func(t *testing.T, node *testNode, neighbor *Observer) {
			node.updateState(func() { neighbor.recordPublication(&Publication{Own: node.history.newObservation(self, 9)}) })
			require.True(t, exchangeMarker(node, neighbor))
			node.counter.Store(5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, _, network := startCheckedNode(t, 9)
			network.SetStalled(ids.Witness, true)
			neighbor, err := NewObserver(nil)
			require.NoError(t, err)
			require.True(t, exchangeMarker(node, neighbor))
			restoreNode(t, node, neighbor)
			require.False(t, exchangeMarker(node, neighbor))
			waitUntil(t, node.isMemoryRestored.Load)
		})
	}
}

// The restored nodes of one site confirm each other, so only the witness can object.
func TestSiteThatIsRestoredWithItsMemoryCompletesNoOutsideRound(t *testing.T) {
	node, _, _ := startCheckedNode(t, 9)
	endpoint := node.options.Transport
	require.NoError(t, endpoint.GetClusterVersion().RaiseVersion(clusterversion.CorrectedRules))
	checker := freshness.NewOutsideChecker(t.Context(), freshness.OutsideOptions{
		RequestSiteRound: func(func()) <-chan struct{} { return nil },
		Transport:        endpoint, Sources: []freshness.Source{node.GetFreshnessSource()},
		ListPeerTargets: func() []ids.NodeID { return nil }, IsSiteIsolated: func() bool { return false },
	})
	<-checker.RequestRound(nil)
	node.counter.Store(5)
	ended := checker.RequestRound(nil)
	waitUntil(t, node.isMemoryRestored.Load)
	select {
	case <-ended:
		require.Fail(t, "the round has confirmed the restored node")
	default:
	}
}

// The verdict also decides whether the node's replicas answer other nodes, and those calls pass no freshness round at this node.
func TestNodeThatIsRestoredWithItsMemoryIsNotCurrentBeforeAnObserverAnswers(t *testing.T) {
	knownbug.ExpectFailure(t, "DR2", "the restored node counts as current")
	node, _, network := startCheckedNode(t, 9)
	network.SetStalled(ids.Witness, true)
	node.counter.Store(5)
	node.updateState(func() {})
	require.NotEqual(t, Current, node.GetVerdict(self), "the restored node counts as current")
}
