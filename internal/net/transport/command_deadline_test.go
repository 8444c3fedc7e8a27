package transport_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/net/transport"
)

func TestOperatorMethodRefusesAnExpiredOrForeignDeadline(t *testing.T) {
	const method, fieldSize = testMethod + 1, 8
	_, client, server := startPair(t, echoRequest)
	server.MarkOperatorMethod(method)
	server.Handle(method, transport.ScopeSite, func(request *transport.Request) { request.Reply(request.Payload) })
	reply, err := server.Call(t.Context(), a2, transport.ChannelRequest, method, []byte("order"))
	require.NoError(t, err)
	require.Equal(t, "order", string(reply))
	deadline, err := client.Call(t.Context(), a2, transport.ChannelRequest, transport.MethodTransportGetCommandDeadline)
	require.NoError(t, err)
	require.Len(t, deadline, 2*fieldSize)
	for _, payload := range [][]byte{slices.Concat(deadline[:fieldSize], make([]byte, fieldSize)), slices.Concat(make([]byte, fieldSize), deadline[fieldSize:])} {
		_, err = client.Call(t.Context(), a2, transport.ChannelRequest, method, payload)
		require.ErrorContains(t, err, "the operator's command took over")
	}
	_, err = client.Call(t.Context(), a2, transport.ChannelRequest, method)
	require.Error(t, err, "a call without a deadline")
}
