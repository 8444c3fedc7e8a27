package transfer

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/nodehealth/nodehealthtest"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	methodTest  = transport.MethodTransferSingleSegment
	testTimeout = 30 * time.Second
)

var clientID, serverID = ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2)

type testPair struct {
	network        *transporttest.Network
	client, server *Links
}

func newTestPair(t *testing.T) testPair {
	t.Parallel()
	network := transporttest.NewNetwork(t)
	startLinks := func(node ids.NodeID) *Links {
		return NewLinks(Options{Transport: network.StartTransport(node), Health: nodehealth.New(node, nodehealthtest.Liveness{})})
	}
	pair := testPair{network, startLinks(clientID), startLinks(serverID)}
	pair.connectClient(t, serverID)
	return pair
}

// connectClient completes the handshakes with node, which a stall of the process can make time out.
func (p testPair) connectClient(t *testing.T, node ids.NodeID) {
	for channel := range transport.ChannelBulkWrite + transport.WriteLaneCount {
		waitUntil(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			_, err := p.client.options.Transport.Call(ctx, node, channel, 0) // No package handles method 0.
			return errors.Is(err, transport.ErrNoHandler)
		})
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 5*time.Millisecond)
}

var testWrite = Message{Node: serverID, Channel: transport.ChannelBulk, Method: methodTest, Timeout: testTimeout, IsWrite: true}

func TestSilentNodeIsSuspectUntilItAnswers(t *testing.T) {
	pair := newTestPair(t)
	pair.server.options.Transport.Handle(methodTest, transport.ScopeSite, func(request *transport.Request) { request.Reply() })
	pair.network.SetStalled(serverID, true)
	_, err := pair.client.BeginCall(testWrite).WaitForReply(t.Context())
	require.ErrorIs(t, err, ErrUnresponsive)
	require.True(t, pair.client.IsSuspect(serverID))
	pair.network.SetStalled(serverID, false)
	waitUntil(t, func() bool { return !pair.client.IsSuspect(serverID) })
}

func TestSlowNodeIsCongestedButNotAbandoned(t *testing.T) {
	pair := newTestPair(t)
	requests := make(chan *transport.Request, 1)
	pair.server.options.Transport.Handle(methodTest, transport.ScopeSite, func(request *transport.Request) { requests <- request })
	call := pair.client.BeginCall(testWrite, make([]byte, maxPendingWriteBytes+1))
	request := <-requests
	require.True(t, pair.client.IsCongested(serverID))
	waitUntil(t, func() bool { return pair.client.IsWriteStalled(serverID) })
	time.AfterFunc(3*(probeDelay+minSilence), func() { request.Reply() })
	_, err := call.WaitForReply(t.Context())
	require.NoError(t, err)
	require.False(t, pair.client.IsCongested(serverID) || pair.client.IsWriteStalled(serverID))
}

func TestWritesToACongestedNodeWaitForEarlierOnes(t *testing.T) {
	pair := newTestPair(t)
	requests := make(chan *transport.Request, 2)
	pair.server.options.Transport.Handle(methodTest, transport.ScopeSite, func(request *transport.Request) { requests <- request })
	pair.client.BeginCall(testWrite, make([]byte, maxPendingWriteBytes+1))
	congesting := <-requests
	require.ErrorIs(t, pair.client.WaitForAdmission(t.Context(), serverID, time.Millisecond), ErrCongested)

	var writing sync.WaitGroup
	for _, payload := range []string{"first", "second"} {
		writing.Go(func() {
			assert.NoError(t, pair.client.WaitForAdmission(t.Context(), serverID, testTimeout))
			pair.client.BeginCall(testWrite, []byte(payload))
		})
		waitUntil(t, func() bool { return len(pair.client.getLink(serverID).admission) > 0 })
	}
	require.Empty(t, requests)
	congesting.Reply()
	require.ElementsMatch(t, []string{"first", "second"}, []string{string((<-requests).Payload), string((<-requests).Payload)})
	writing.Wait()
}

func TestFewBytesToASlowNodeAreNoCongestion(t *testing.T) {
	links := &Links{}
	state := links.getLink(serverID)
	state.recordOutcome(nil, state.recordWriteStart(64, transport.ChannelBulk).Add(-time.Hour), 64)
	state.recordWriteStart(minQueueBytes-1, transport.ChannelBulk)
	require.False(t, links.IsCongested(serverID))
	state.recordWriteStart(1, transport.ChannelBulk)
	require.True(t, links.IsCongested(serverID))
}

func TestLostWriteDoesNotKeepALinkCongested(t *testing.T) {
	const slowLatency = 2 * maxWriteLatency
	for _, isLostFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			links := &Links{}
			state := links.getLink(serverID)
			firstTime := state.recordWriteStart(minQueueBytes, transport.ChannelBulk)
			time.Sleep(time.Millisecond)
			answeredTime := state.recordWriteStart(minQueueBytes, transport.ChannelBulk)
			if !isLostFirst {
				answeredTime = firstTime
			}
			time.Sleep(slowLatency)
			state.recordOutcome(nil, answeredTime, minQueueBytes)
			require.Equal(t, !isLostFirst, links.IsCongested(serverID))
			time.Sleep(slowLatency + time.Millisecond)
			require.False(t, links.IsCongested(serverID))

			// Only one write at a time tests the link, until one is fast.
			startTime := state.recordWriteStart(minQueueBytes, transport.ChannelBulk)
			require.True(t, links.IsCongested(serverID))
			state.recordOutcome(nil, startTime, minQueueBytes)
			state.recordWriteStart(minQueueBytes, transport.ChannelBulk)
			require.False(t, links.IsCongested(serverID))
		})
	}
}

func TestConcurrentPullsReturnTheirReplies(t *testing.T) {
	pair := newTestPair(t)
	server := NewBacklog(pair.server, pacing.NewPacer(), func(request []byte, done func([]byte, error)) {
		if len(request) == 0 {
			done(nil, errors.New("request is empty"))
			return
		}
		done(request, nil)
	})
	client := NewBacklog(pair.client, pacing.NewPacer(), nil)
	var pulls sync.WaitGroup
	for seed, size := range []int{1, 1 << 10, 100_001, 1 << 20} {
		pulls.Go(func() {
			expected := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
			actual, err := client.Pull(t.Context(), serverID, expected)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expected, actual))
		})
	}
	pulls.Wait()
	_, err := client.Pull(t.Context(), serverID, nil)
	require.ErrorContains(t, err, "request is empty")
	require.Zero(t, client.pacer.(*pacing.Pacer).GetInFlightBytes())
	server.exportMutex.Lock()
	defer server.exportMutex.Unlock()
	require.Zero(t, server.exportedBytes)
}

func TestQueuedPullRenewsItsExport(t *testing.T) {
	pair := newTestPair(t)
	server := NewBacklog(pair.server, pacing.NewPacer(), func(request []byte, done func([]byte, error)) { done(request, nil) })
	client := NewBacklog(pair.client, pacing.NewPacer(), nil)
	client.turn <- struct{}{}
	time.AfterFunc(exportTimeout+2*time.Second, func() { <-client.turn })
	reply, err := client.Pull(t.Context(), server.links.self, []byte("content"))
	require.NoError(t, err)
	require.Equal(t, "content", string(reply))
}
