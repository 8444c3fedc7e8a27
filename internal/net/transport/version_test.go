package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/net/transport"
)

func TestClusterVersionPrecedesEachMessage(t *testing.T) {
	for _, isConnected := range []bool{false, true} {
		for raisedIndex := range 2 {
			_, client, server := startPair(t, func(request *transport.Request) { request.Reply() })
			server.Handle(testMethod+1, transport.ScopeSite, func(request *transport.Request) {
				request.Reply([]byte{byte(server.GetClusterVersion().GetActive())})
			})
			if isConnected {
				_, err := client.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
				require.NoError(t, err)
			}
			require.NoError(t, []*transport.Transport{client, server}[raisedIndex].GetClusterVersion().RaiseVersion(clusterversion.Current))
			reply, err := client.Call(t.Context(), a2, transport.ChannelRequest, testMethod+1)
			require.NoError(t, err)
			require.Equal(t, []byte{byte(clusterversion.Current)}, reply)
			require.Equal(t, clusterversion.Current, client.GetClusterVersion().GetActive())
		}
	}
}
