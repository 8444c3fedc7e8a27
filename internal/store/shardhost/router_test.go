package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
	"serafin.example/store/internal/records/shard"
)

func TestIsolatedNodeFailsItsCallsBeforeTheirDeadline(t *testing.T) {
	self := ids.NewNodeID(ids.SiteA, 1)
	network := transporttest.NewNetwork(t)
	siteNodes := []ids.NodeID{self, ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteA, 3)}
	for _, node := range siteNodes[1:] {
		require.NoError(t, network.StartTransport(node).Close())
	}
	caller, results := startTestHost(t, network.StartTransport(self), siteNodes...), make(chan error, 1)
	caller.StartCall(0, &shard.Call{}, time.Hour, func(_ *shard.Reply, err error) { results <- err })
	select {
	case err := <-results:
		require.Error(t, err)
	case <-time.After(testTimeout):
		t.Fatalf("the call has not ended after %s", testTimeout)
	}
}

func TestCallFromNewPeerLeaderEndsCallsToTheOldOne(t *testing.T) {
	callerID, oldID, newID := ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteB, 1), ids.NewNodeID(ids.SiteB, 2)
	network := transporttest.NewNetwork(t)
	network.StartTransport(oldID).Handle(methodCall, transport.ScopeCluster, func(*transport.Request) {})
	caller := startTestHost(t, network.StartTransport(callerID), callerID)
	caller.router.recordPeerLeader(0, oldID)
	results := make(chan error, 1)
	caller.router.startCall(ids.SiteB, 0, &shard.Call{}, testTimeout, func(_ *shard.Reply, err error) { results <- err })

	probe, err := (&shard.Call{IsProbe: true, Report: &shard.Report{}}).MarshalVT()
	require.NoError(t, err)
	_, err = network.StartTransport(newID).Call(t.Context(), callerID, transport.ChannelRequest, methodCall, make([]byte, 4), probe)
	require.NoError(t, err)
	require.ErrorIs(t, <-results, errLeaderChanged)
	require.Equal(t, newID, caller.router.chooseNode(ids.SiteB, 0, 0))
}
