package shardhost

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
	"serafin.example/store/internal/records/shard"
)

const testTimeout = 15 * time.Second

// startTestHost returns a Host without replicas.
func startTestHost(t *testing.T, nodeTransport *transport.Transport, siteNodes ...ids.NodeID) *Host {
	monitor := liveness.New(liveness.Options{Transport: nodeTransport, SiteNodes: siteNodes})
	t.Cleanup(monitor.Close)
	monitor.SetReady()
	fileSystem := vfs.NewMem()
	db, err := pebble.Open("records", &pebble.Options{FS: fileSystem})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	raftHost, err := multiraft.NewHost(multiraft.Options{DB: db, FS: fileSystem, SnapshotDirectory: "snapshots"})
	require.NoError(t, err)
	return New(t.Context(), Options{
		Replica: shard.Options{Site: ids.SiteA}, ShardCount: 1, GetMap: func() *sitemap.Map { return nil },
		Raft: raftHost, Transport: nodeTransport, Liveness: monitor, Recovery: RecoveryOptions{Declaration: NewPeerDeclaration(nodeTransport)},
	})
}

func TestCallIsRelayedToAnUnreachableLeader(t *testing.T) {
	callerID, relayID, leaderID := ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteA, 3)
	network := transporttest.NewNetwork(t)
	callerTransport, relayTransport, leaderTransport := network.StartTransport(callerID), network.StartTransport(relayID), network.StartTransport(leaderID)
	// Each failure detector knows only the nodes that are already running, so that no probe fails.
	leaderMonitor := liveness.New(liveness.Options{Transport: leaderTransport, SiteNodes: []ids.NodeID{leaderID}})
	t.Cleanup(leaderMonitor.Close)
	leaderMonitor.SetReady()
	relay := startTestHost(t, relayTransport, relayID, leaderID)
	caller := startTestHost(t, callerTransport, callerID, relayID, leaderID)
	// A failure detector reports a former member as down.
	caller.options.Liveness.SetNodes([]ids.NodeID{callerID, relayID}, nil)
	senders := make(chan ids.NodeID, 1)
	leaderTransport.Handle(methodCall, transport.ScopeCluster, func(request *transport.Request) {
		senders <- request.From
		sendResponse(request, response{reply: &shard.Reply{}})
	})
	require.False(t, caller.options.Liveness.IsUp(leaderID))
	caller.router.leaders[ids.SiteA][0].Store(uint32(relayID))
	relay.router.leaders[ids.SiteA][0].Store(uint32(leaderID))

	results := make(chan error, 1)
	caller.StartCall(0, &shard.Call{}, testTimeout, func(_ *shard.Reply, err error) { results <- err })
	require.NoError(t, <-results)
	require.Equal(t, relayID, <-senders)
}

func TestOtherNodesRelayIfMostReplicasAreUnreachable(t *testing.T) {
	replicas, siteNodes := []ids.NodeID{1, 2, 3}, []ids.NodeID{1, 2, 3, 4}
	require.Equal(t, replicas, listSiteCandidates(replicas, siteNodes, func(node ids.NodeID) bool { return node > 1 }))
	require.ElementsMatch(t, siteNodes, listSiteCandidates(replicas, siteNodes, func(node ids.NodeID) bool { return node > 2 }))
}

func TestRelayWithoutLeaderAnswersBeforeTheTimeout(t *testing.T) {
	relayID := ids.NewNodeID(ids.SiteA, 1)
	network := transporttest.NewNetwork(t)
	startTestHost(t, network.StartTransport(relayID), relayID)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	timeout, shardIndex := binary.BigEndian.AppendUint32(nil, uint32(time.Hour.Milliseconds())), make([]byte, 4)
	payload, err := network.StartTransport(ids.NewNodeID(ids.SiteB, 1)).Call(ctx, relayID, transport.ChannelRequest, methodRelay, timeout, shardIndex)
	require.NoError(t, err)
	result, err := decodeResponse(payload)
	require.NoError(t, err)
	require.Zero(t, result)
}

func TestCycleOfRedirectsAsksEachNodeToRelayOnce(t *testing.T) {
	caller := &router{self: 1}
	require.False(t, caller.needsRelay(&routedCall{target: 2, attemptCount: maxDirectAttempts}, false))
	require.True(t, caller.needsRelay(&routedCall{target: 2, attemptCount: maxDirectAttempts + 1}, false))
	require.False(t, caller.needsRelay(&routedCall{target: 2, attemptCount: maxDirectAttempts + 1, isTargetRelay: true}, false))
}
