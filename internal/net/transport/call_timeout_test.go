package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const replyInterval, progressTimeout = 50 * time.Millisecond, 3 * time.Second

// startSlowPeer starts a node of the other site that sends one reply per replyInterval, and none to an empty payload.
func startSlowPeer(t *testing.T) (startCall func(payload []byte) <-chan error) {
	network := transporttest.NewNetwork(t)
	client := network.StartTransport(a1)
	network.StartTransport(b1).Handle(testMethod, transport.ScopeCluster, func(request *transport.Request) {
		if len(request.Payload) > 0 {
			time.Sleep(replyInterval)
			request.Reply()
		}
	})
	return func(payload []byte) <-chan error {
		result := make(chan error, 1)
		client.StartCall(b1, transport.ChannelSnapshot, testMethod, progressTimeout, func(_ []byte, err error) { result <- err }, payload)
		return result
	}
}

func TestQueuedCallBetweenSitesOutlastsItsTimeout(t *testing.T) {
	t.Parallel()
	startCall := startSlowPeer(t)
	var results []<-chan error
	for range 3 * progressTimeout / replyInterval / 2 {
		results = append(results, startCall([]byte{1}))
	}
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

func TestUnansweredCallBetweenSitesTimesOut(t *testing.T) {
	t.Parallel()
	startCall := startSlowPeer(t)
	require.ErrorIs(t, <-startCall(nil), transport.ErrTimeout, "on an idle connection")
	result := startCall(nil)
	require.Eventually(t, func() bool { return <-startCall([]byte{1}) == nil && len(result) > 0 }, time.Minute, replyInterval)
	require.ErrorIs(t, <-result, transport.ErrTimeout, "on a busy connection")
}
