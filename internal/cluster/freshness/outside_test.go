package freshness

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport/transporttest"
)

var peerNodes = []ids.NodeID{ids.NewNodeID(ids.SiteB, 1), ids.NewNodeID(ids.SiteB, 2)}

// outsideFixture has one node of site a, whose state is older than that of peerNodes and the witness.
type outsideFixture struct {
	*OutsideChecker
	network        *transporttest.Network
	own            testNode
	others         map[ids.NodeID]*testNode
	isSiteIsolated atomic.Bool
}

func startOutsideFixture(t *testing.T, version clusterversion.Version) *outsideFixture {
	f := &outsideFixture{network: transporttest.NewNetwork(t), others: map[ids.NodeID]*testNode{}}
	for _, id := range append([]ids.NodeID{ids.Witness}, peerNodes...) {
		f.others[id] = &testNode{}
		f.others[id].version.Store(1)
		ServeOutsideRounds(f.network.StartTransport(id), f.others[id].getSource())
	}
	endpoint := f.network.StartTransport(ids.NewNodeID(ids.SiteA, 1))
	require.NoError(t, endpoint.GetClusterVersion().RaiseVersion(version))
	f.OutsideChecker = NewOutsideChecker(t.Context(), OutsideOptions{
		Transport: endpoint, Sources: []Source{f.own.getSource()},
		ListPeerTargets: func() []ids.NodeID { return []ids.NodeID{peerNodes[0], peerNodes[1]} }, IsSiteIsolated: f.isSiteIsolated.Load,
		RequestSiteRound: func(func()) <-chan struct{} { return nil },
	})
	return f
}

func (f *outsideFixture) setStalled(isStalled bool, nodes ...ids.NodeID) {
	for _, node := range nodes {
		f.network.SetStalled(node, isStalled)
	}
}

func TestOutsideRoundCatchesUpWithAnyProcessThatAnswers(t *testing.T) {
	for name, stalledNodes := range map[string][]ids.NodeID{
		"all": nil, "one peer node": {ids.Witness, peerNodes[0]}, "the witness": peerNodes,
	} {
		t.Run(name, func(t *testing.T) {
			f := startOutsideFixture(t, clusterversion.Current)
			f.setStalled(true, stalledNodes...)
			hasEnded := make(chan struct{})
			<-f.RequestRound(func() { close(hasEnded) })
			require.EqualValues(t, 1, f.own.version.Load())
			<-hasEnded
		})
	}
}

func TestOutsideRoundUsesNoReplyThatPrecedesItsRequest(t *testing.T) {
	f := startOutsideFixture(t, clusterversion.Current)
	f.setStalled(true, ids.Witness, peerNodes[0])
	peer, later := f.others[peerNodes[1]], make(chan (<-chan struct{}), 1)
	peer.onQuery.Store(new(func() {
		peer.version.Store(2)
		later <- f.RequestRound(nil)
	}))
	<-f.RequestRound(nil)
	<-<-later
	require.EqualValues(t, 2, f.own.version.Load())
}

func TestIsolatedSiteWaitsForNoOutsideRound(t *testing.T) {
	f := startOutsideFixture(t, clusterversion.Current)
	f.setStalled(true, ids.Witness, peerNodes[0], peerNodes[1])
	ended := f.RequestRound(nil)
	f.isSiteIsolated.Store(true)
	<-ended
	require.False(t, f.isUnanswered.Load(), "the round has waited for its timeout")
	require.Nil(t, f.RequestRound(nil))
}

func TestNodeWithoutOutsideRepliesWaitsOnceAndResumesItsRounds(t *testing.T) {
	f := startOutsideFixture(t, clusterversion.Current)
	f.setStalled(true, ids.Witness, peerNodes[0], peerNodes[1])
	<-f.RequestRound(nil)
	require.Nil(t, f.RequestRound(nil))
	f.setStalled(false, ids.Witness)
	require.Eventually(t, func() bool { return f.RequestRound(nil) != nil }, time.Minute, time.Millisecond)
	require.EqualValues(t, 1, f.own.version.Load())
}

func TestOlderClusterVersionHasNoOutsideRounds(t *testing.T) {
	require.Nil(t, startOutsideFixture(t, clusterversion.ExtendedRules).RequestRound(nil))
}

// The witness has the same old state as the node, whose neighbors have a newer one.
func TestOutsideRoundAlsoCatchesUpWithAQuorumOfTheSite(t *testing.T) {
	for _, isSiteIsolated := range []bool{false, true} {
		network, nodes := startSite(t, 5, clusterversion.Current)
		ServeOutsideRounds(network.StartTransport(ids.Witness), new(testNode).getSource())
		for _, node := range nodes[2:] {
			node.version.Store(1)
		}
		checker := NewOutsideChecker(t.Context(), OutsideOptions{
			Transport: nodes[0].options.Transport, Sources: []Source{nodes[0].getSource()}, RequestSiteRound: nodes[0].RequestRound,
			ListPeerTargets: func() []ids.NodeID { return nil }, IsSiteIsolated: func() bool { return isSiteIsolated },
		})
		hasEnded := make(chan struct{})
		require.NotNil(t, checker.RequestRound(func() { close(hasEnded) }))
		<-hasEnded
		require.EqualValues(t, 1, nodes[0].version.Load())
	}
}
