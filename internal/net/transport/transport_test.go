package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const testMethod transport.Method = 1

var (
	a1 = ids.NewNodeID(ids.SiteA, 1)
	a2 = ids.NewNodeID(ids.SiteA, 2)
	b1 = ids.NewNodeID(ids.SiteB, 1)
)

func echoRequest(request *transport.Request) {
	request.Reply([]byte(request.From.String()), request.Payload)
}

func startPair(tb testing.TB, handler transport.Handler) (network *transporttest.Network, client, server *transport.Transport) {
	network = transporttest.NewNetwork(tb)
	client, server = network.StartTransport(a1), network.StartTransport(a2)
	server.Handle(testMethod, transport.ScopeSite, handler)
	return network, client, server
}

func TestCallReturnsReplyAndIdentifiesSender(t *testing.T) {
	_, client, server := startPair(t, echoRequest)
	for _, size := range []int{0, 1, 16 << 10, 3<<20 + 1} {
		payload := bytes.Repeat([]byte{7}, size)
		for _, sender := range []*transport.Transport{client, server} {
			reply, err := sender.Call(t.Context(), a2, transport.ChannelBulk, testMethod, payload[:size/2], payload[size/2:])
			require.NoError(t, err)
			require.True(t, bytes.Equal(append([]byte(sender.GetSelf().String()), payload...), reply))
		}
	}
}

func TestDuplicateRegistrationPanics(t *testing.T) {
	_, _, server := startPair(t, echoRequest)
	require.PanicsWithValue(t, "transport: method 0x1 is already registered", func() { server.Handle(testMethod, transport.ScopeSite, echoRequest) })
}

func TestMessagesArriveInOrder(t *testing.T) {
	const count = 10000
	received := make(chan uint32, count)
	_, client, _ := startPair(t, func(request *transport.Request) { received <- binary.BigEndian.Uint32(request.Payload) })
	for index := range uint32(count) {
		require.NoError(t, client.Send(a2, transport.ChannelRaft, testMethod, binary.BigEndian.AppendUint32(nil, index)))
	}
	for index := range uint32(count) {
		require.Equal(t, index, <-received)
	}
}

func TestHandlerFailureIsNotReportedAsUnsent(t *testing.T) {
	_, client, _ := startPair(t, func(request *transport.Request) { request.Fail(errors.New("disk failed")) })
	_, err := client.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
	require.ErrorContains(t, err, "disk failed")
	require.NotErrorIs(t, err, transport.ErrNotSent)
}

func TestScopeRefusesOtherSiteAndWitness(t *testing.T) {
	network, _, server := startPair(t, echoRequest)
	server.Handle(testMethod+1, transport.ScopeCluster, echoRequest)
	remote := network.StartTransport(b1)
	_, err := remote.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
	require.ErrorContains(t, err, "may not invoke")
	_, err = remote.Call(t.Context(), a2, transport.ChannelRequest, testMethod+1)
	require.NoError(t, err)
	_, err = network.StartTransport(ids.Witness).Call(t.Context(), a2, transport.ChannelRequest, testMethod+1)
	require.ErrorContains(t, err, "may not invoke")
}

func TestIsolatedSiteIsSilentToOtherSiteOnly(t *testing.T) {
	network := transporttest.NewNetwork(t)
	client, server := network.StartTransport(a1), network.StartTransport(a2)
	server.Handle(testMethod, transport.ScopeCluster, echoRequest)
	remote := network.StartTransport(b1)
	server.SetIsolated(true)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := remote.Call(ctx, a2, transport.ChannelRequest, testMethod)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, server.Send(b1, transport.ChannelRequest, testMethod), transport.ErrNotSent)
	_, err = client.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
	require.NoError(t, err)

	server.MarkRecoveryMethod(testMethod)
	_, err = remote.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
	require.NoError(t, err)
	_, err = server.Call(t.Context(), b1, transport.ChannelRequest, testMethod)
	require.ErrorIs(t, err, transport.ErrNoHandler)
}

func TestSilentConnectionFailsAndIsRedialed(t *testing.T) {
	t.Parallel()
	network, client, _ := startPair(t, echoRequest)
	_, err := client.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
	require.NoError(t, err)
	network.SetStalled(a2, true)
	_, err = client.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
	require.ErrorIs(t, err, transport.ErrConnectionLost)
	network.SetStalled(a2, false)
	require.Eventually(t, func() bool {
		_, err := client.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
		return err == nil
	}, 10*time.Second, 10*time.Millisecond)
}

func TestSlowHandlerKeepsConnectionOpen(t *testing.T) {
	t.Parallel()
	_, client, _ := startPair(t, func(request *transport.Request) { time.AfterFunc(4*time.Second, func() { request.Reply() }) })
	_, err := client.Call(t.Context(), a2, transport.ChannelRequest, testMethod)
	require.NoError(t, err)
}

func TestQueueToStalledNodeIsBounded(t *testing.T) {
	network, client, _ := startPair(t, echoRequest)
	network.SetStalled(a2, true)
	payload := make([]byte, 1<<20)
	var err error
	for count := 0; err == nil && count < 100; count++ {
		err = client.Send(a2, transport.ChannelBulk, testMethod, payload)
	}
	require.ErrorIs(t, err, transport.ErrNotSent)
}

func TestStartCallTimesOut(t *testing.T) {
	_, client, _ := startPair(t, func(*transport.Request) {})
	results := make(chan error, 1)
	client.StartCall(a2, transport.ChannelRequest, testMethod, 20*time.Millisecond, func(_ []byte, err error) { results <- err })
	require.ErrorIs(t, <-results, transport.ErrTimeout)
}

func BenchmarkCall(b *testing.B) {
	_, client, _ := startPair(b, echoRequest)
	payload := make([]byte, 400)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := client.Call(b.Context(), a2, transport.ChannelRequest, testMethod, payload); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestExcessiveRepliesFailOnlyTheirOwnCalls(t *testing.T) {
	for name, test := range map[string]struct{ replySize, replyCount int }{
		"full queue":   {16 << 20, 12},
		"over the max": {transport.MaxPayloadSize + 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			requests := make(chan *transport.Request, test.replyCount+1)
			network, client, _ := startPair(t, func(request *transport.Request) { requests <- request })
			largeResults, smallResult := make(chan error, test.replyCount), make(chan error, 1)
			for range test.replyCount {
				client.StartCall(a2, transport.ChannelRequest, testMethod, time.Minute, func(_ []byte, err error) { largeResults <- err })
			}
			client.StartCall(a2, transport.ChannelRequest, testMethod, time.Minute, func(_ []byte, err error) { smallResult <- err })
			require.Eventually(t, func() bool { return len(requests) == cap(requests) }, time.Minute, time.Millisecond)

			network.SetStalled(a2, true)
			largeReply := make([]byte, test.replySize)
			for range test.replyCount {
				(<-requests).Reply(largeReply)
			}
			(<-requests).Reply([]byte("small"))
			network.SetStalled(a2, false)

			require.NoError(t, <-smallResult)
			failureCount := 0
			for range test.replyCount {
				if err := <-largeResults; err != nil {
					require.ErrorAs(t, err, new(*transport.RemoteError))
					failureCount++
				}
			}
			require.Positive(t, failureCount)
		})
	}
}
