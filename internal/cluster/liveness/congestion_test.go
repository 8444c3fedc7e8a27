package liveness_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const dataMethod = transport.MethodShardCall

func answerDataCalls(callee *transport.Transport) {
	callee.Handle(dataMethod, transport.ScopeCluster, func(request *transport.Request) { request.Reply() })
}

func startDataCall(caller *transport.Transport, callee ids.NodeID) {
	caller.StartCall(callee, transport.ChannelRecord, dataMethod, waitTimeout, func([]byte, error) {})
}

func TestRepliesOnDataConnectionPreventVerdictUnlessFencedSiteWouldSendThem(t *testing.T) {
	t.Parallel()
	network := transporttest.NewNetwork(t)
	caller, callee := network.StartTransport(a1), network.StartTransport(b1)
	answerDataCalls(callee)
	var hasAnswered atomic.Bool
	callee.Handle(transport.MethodLivenessHeartbeat, transport.ScopeCluster, func(request *transport.Request) {
		if !hasAnswered.Swap(true) {
			request.Reply() // Ends the caller's grace period.
		}
	})
	monitor := startSingleNodeSite(t, caller, b1)
	hasVerdict := func() bool {
		startDataCall(caller, b1)
		return monitor.IsPeerSiteGone()
	}
	require.Never(t, hasVerdict, 4*time.Second, pollInterval)
	caller.MarkRecoveryMethod(dataMethod)
	require.Eventually(t, hasVerdict, waitTimeout, pollInterval)
}

func TestRepliesOfIsolatedSurvivorDoNotDelayVerdict(t *testing.T) {
	c := startCluster(t)
	answerDataCalls(c.transports[b1])
	c.stopNode(b2)
	c.stopNode(b3)
	require.Eventually(t, func() bool {
		for _, node := range sites[ids.SiteA] {
			startDataCall(c.transports[node], b1)
		}
		return c.monitors[a1].IsPeerSiteGone()
	}, waitTimeout, pollInterval)
}
