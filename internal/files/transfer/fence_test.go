package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

func TestWritesThatFencedSiteDroppedEndWithTheFence(t *testing.T) {
	pair, fencedID := newTestPair(t), ids.NewNodeID(ids.SiteB, 1)
	fenced := pair.network.StartTransport(fencedID)
	fenced.Handle(methodProbe, transport.ScopeCluster, func(request *transport.Request) { request.Reply() })
	fenced.MarkRecoveryMethod(methodProbe)
	pair.connectClient(t, fencedID)
	fenced.SetIsolated(true)

	write := testWrite
	write.Node, write.Timeout = fencedID, 10*testTimeout
	pair.client.BeginCall(write, make([]byte, maxPendingWriteBytes+1))
	// A reply on the same connection proves that the write has been dropped.
	_, err := pair.client.options.Transport.Call(t.Context(), fencedID, write.Channel, methodProbe)
	require.NoError(t, err)
	require.True(t, pair.client.IsCongested(fencedID))

	fenced.SetIsolated(false)
	waitUntil(t, func() bool { return !pair.client.IsCongested(fencedID) })
}
