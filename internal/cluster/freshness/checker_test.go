package freshness

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

type majoritySite []ids.NodeID

func (s majoritySite) GetNodes() []ids.NodeID           { return s }
func (s majoritySite) IsQuorum(nodes []ids.NodeID) bool { return 2*len(nodes) > len(s) }

// testNode has one number as its state.
type testNode struct {
	*Checker
	id                         ids.NodeID
	version                    atomic.Uint32
	isIsolated, failsToCatchUp atomic.Bool
	// onQuery, unless nil, runs before the node has answered and after it has read its version.
	onQuery atomic.Pointer[func()]
}

func startSite(t *testing.T, nodeCount uint16, version clusterversion.Version) (*transporttest.Network, []*testNode) {
	network := transporttest.NewNetwork(t)
	var site majoritySite
	var transports []*transport.Transport
	for number := range nodeCount {
		site = append(site, ids.NewNodeID(ids.SiteA, number+1))
		transports = append(transports, network.StartTransport(site[number]))
		require.NoError(t, transports[number].GetClusterVersion().RaiseVersion(version))
	}
	var nodes []*testNode
	for index, id := range site {
		node := &testNode{id: id}
		node.Checker = NewChecker(t.Context(), Options{
			Transport: transports[index], Sources: []Source{node.getSource()}, GetSite: func() Site { return site }, IsIsolated: node.isIsolated.Load,
			IsUp: func(ids.NodeID) bool { return true }, IsDegraded: func(ids.NodeID) bool { return false },
		})
		nodes = append(nodes, node)
	}
	return network, nodes
}

func (n *testNode) getSource() Source {
	return Source{
		GetVersion: func(ids.NodeID, []byte) []byte {
			version := n.version.Load()
			if onQuery := n.onQuery.Swap(nil); onQuery != nil {
				(*onQuery)()
			}
			return []byte{byte(version)}
		},
		IsCurrent: func(_ ids.NodeID, version []byte) bool { return n.version.Load() >= uint32(version[0]) },
		CatchUp: func(_ context.Context, _ ids.NodeID, version []byte) error {
			if n.failsToCatchUp.Load() {
				return errors.New("the disk has failed")
			}
			n.version.Store(uint32(version[0]))
			return nil
		},
	}
}

func TestRoundFindsTheChangeOfAMajorityWhileTheFirstTargetsAreSilent(t *testing.T) {
	network, nodes := startSite(t, 7, clusterversion.CorrectedRules)
	for _, node := range nodes[3:] {
		node.version.Store(1)
	}
	for _, node := range nodes[2:5] {
		network.SetStalled(node.id, true)
	}
	require.NoError(t, nodes[0].ConfirmState(t.Context()))
	require.EqualValues(t, 1, nodes[0].version.Load())
}

func TestCallerJoinsNoRoundThatHasBegun(t *testing.T) {
	_, nodes := startSite(t, 2, clusterversion.CorrectedRules)
	batches := make(chan *batch, 1)
	nodes[1].onQuery.Store(new(func() {
		nodes[1].version.Store(1)
		batches <- nodes[0].joinNextBatch()
	}))
	require.NoError(t, nodes[0].ConfirmState(t.Context()))
	joined := <-batches
	<-joined.done
	require.NoError(t, joined.err)
	require.EqualValues(t, 1, nodes[0].version.Load())
}

func TestNodeThatCannotCatchUpConfirmsNothing(t *testing.T) {
	_, nodes := startSite(t, 3, clusterversion.CorrectedRules)
	nodes[1].version.Store(1)
	nodes[2].version.Store(1)
	nodes[0].failsToCatchUp.Store(true)
	require.ErrorIs(t, nodes[0].ConfirmState(t.Context()), ErrNoQuorum)
}

func TestRoundsBeginWithCorrectedRules(t *testing.T) {
	for version, expected := range map[clusterversion.Version]error{clusterversion.ExtendedRules: nil, clusterversion.CorrectedRules: ErrNoQuorum} {
		network, nodes := startSite(t, 2, version)
		network.SetStalled(nodes[1].id, true)
		nodes[0].isIsolated.Store(true)
		require.ErrorIs(t, nodes[0].ConfirmState(t.Context()), expected)
	}
}
