package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
	"serafin.example/store/internal/records/shard"
)

func TestRelayedCallKeepsTheGroupConditionOfItsCaller(t *testing.T) {
	callerID, relayID, leaderID := ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteA, 3)
	network := transporttest.NewNetwork(t)
	callerTransport, relayTransport, leaderTransport := network.StartTransport(callerID), network.StartTransport(relayID), network.StartTransport(leaderID)
	// A node that a failure detector does not know counts as up.
	caller, relay := startTestHost(t, callerTransport, callerID), startTestHost(t, relayTransport, relayID)
	relay.router.leaders[ids.SiteA][0].Store(uint32(leaderID))
	calls := make(chan *shard.Call, 1)
	leaderTransport.Handle(methodCall, transport.ScopeCluster, func(request *transport.Request) {
		_, call, _ := relay.decodeCall(request.Payload)
		calls <- call
		sendResponse(request, response{reply: &shard.Reply{}})
	})
	results, expected := make(chan error, 1), groupCondition{bootstrapID: 7, minGeneration: 9}
	routed := &routedCall{site: ids.SiteA, call: &shard.Call{IsProbe: true}, group: expected, deadline: time.Now().Add(testTimeout), attemptCount: maxDirectAttempts}
	routed.done = func(_ *shard.Reply, err error) { results <- err }
	caller.router.sendCall(routed, relayID)
	require.NoError(t, <-results)
	received := <-calls
	require.Equal(t, expected, takeGroupCondition(received))
	require.True(t, received.IsProbe)
}

func TestReplacedGroupMeetsNoGroupCondition(t *testing.T) {
	self := ids.NewNodeID(ids.SiteA, 1)
	host, hosted := startTestHost(t, transporttest.NewNetwork(t).StartTransport(self), self), &hostedReplica{group: &multiraft.Group{}}
	require.True(t, host.meetsGroupCondition(hosted, groupCondition{}))
	require.False(t, host.meetsGroupCondition(hosted, groupCondition{minGeneration: 1}))
	require.False(t, host.meetsGroupCondition(hosted, groupCondition{bootstrapID: 1}))
}
