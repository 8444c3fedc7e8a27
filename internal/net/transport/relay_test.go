package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

func TestRelayUsesTheNodeThatReachesTheTarget(t *testing.T) {
	const relayMethod, unlistedMethod = testMethod + 1, testMethod + 2
	network, client, server := startPair(t, echoRequest)
	server.Handle(unlistedMethod, transport.ScopeSite, echoRequest)
	silentNode, cutNode, connectedNode := a2+1, a2+2, a2+3
	nodes := []ids.NodeID{a1, a2, silentNode, cutNode, connectedNode}
	isUp := func(node ids.NodeID) bool { return node != a2 }
	network.StartTransport(silentNode).Handle(relayMethod, transport.ScopeSite, func(*transport.Request) {})
	transport.Relay{Transport: network.StartTransport(cutNode), Method: relayMethod, IsUp: isUp}.ServeMethods(testMethod)
	transport.Relay{Transport: network.StartTransport(connectedNode), Method: relayMethod, IsUp: func(ids.NodeID) bool { return true }}.ServeMethods(testMethod)
	relay := transport.Relay{Transport: client, Method: relayMethod, IsUp: isUp}

	require.Equal(t, map[ids.NodeID][]byte{a2: []byte("a5 payload")}, relay.CallDownNodes(t.Context(), nodes, testMethod, []byte(" payload"))())
	require.Empty(t, relay.CallDownNodes(t.Context(), []ids.NodeID{a2, cutNode}, testMethod, nil)())
	require.Empty(t, relay.CallDownNodes(t.Context(), []ids.NodeID{a2, connectedNode}, unlistedMethod, nil)())
}
