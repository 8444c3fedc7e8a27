package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/monotime"
	"serafin.example/store/internal/transport/transporttest"
)

func TestDeclarationLastsOnlyWhileNoNodeHasHeardThePeer(t *testing.T) {
	network := transporttest.NewNetwork(t)
	nodes := []ids.NodeID{ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteA, 3)}
	own := NewPeerDeclaration(network.StartTransport(nodes[0]))
	validateUntil := func(isDone func() bool) {
		require.Eventually(t, func() bool {
			own.validateDeclaration(t.Context(), nodes)
			return isDone()
		}, 15*time.Second, 10*time.Millisecond)
	}
	now := monotime.ReadClock()
	own.record.Store(&declarationRecord{recordTime: now, validationTime: now - declarationLifetime})
	own.validateDeclaration(t.Context(), nodes)
	require.False(t, own.isDeclared(), "without a majority")

	other := NewPeerDeclaration(network.StartTransport(nodes[1]))
	validateUntil(own.isDeclared)
	other.observePeerSite()
	validateUntil(func() bool { return own.record.Load() == nil })
}
