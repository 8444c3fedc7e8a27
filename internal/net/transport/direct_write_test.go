package transport_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/net/transport"
)

// The messages exceed the socket buffers, so a direct write is short, and the writer must continue it.
func TestSmallMessagesToABlockedReceiverStayWholeAndInOrder(t *testing.T) {
	const messageCount = 2000
	getPayload := func(index uint32) []byte { return bytes.Repeat(binary.BigEndian.AppendUint32(nil, index), 2500) }
	for _, channel := range []transport.Channel{transport.ChannelControl, transport.ChannelRaft} {
		payloads := make(chan []byte)
		_, client, _ := startPair(t, func(request *transport.Request) { payloads <- request.Payload })
		require.NoError(t, client.Send(a2, channel, testMethod))
		require.Empty(t, <-payloads)
		for index := range uint32(messageCount) {
			require.NoError(t, client.Send(a2, channel, testMethod, getPayload(index)))
		}
		for index := range uint32(messageCount) {
			require.True(t, bytes.Equal(getPayload(index), <-payloads), "message %d on channel %d", index, channel)
		}
	}
}
