package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

func TestResetConnectionIsNoExit(t *testing.T) {
	_, client, server := startPair(t, echoRequest)
	events := make(chan transport.Event, 4)
	server.SetEventObserver(func(_ ids.NodeID, event transport.Event) { events <- event })
	for _, channel := range []transport.Channel{transport.ChannelRaft, transport.ChannelControl} {
		_, err := client.Call(t.Context(), a2, channel, testMethod)
		require.NoError(t, err)
	}
	require.Equal(t, transport.EventRaftAccepted, <-events)
	client.ResetConnections(a2, func(transport.Channel) bool { return true })
	require.Never(t, func() bool { return len(events) > 0 }, 300*time.Millisecond, 10*time.Millisecond)
}
