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

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pacing"
	"serafin.example/store/internal/transport"
	"serafin.example/store/internal/transport/transporttest"
)

const (
	methodTest  = transport.MethodBaseBlob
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
		return NewLinks(Options{Transport: network.StartTransport(node), IsUp: func(ids.NodeID) bool { return true }, ReportFailure: func(ids.NodeID) {}})
	}
	return testPair{network, startLinks(clientID), startLinks(serverID)}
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
	startTime := time.Now()
	pair.client.BeginCall(testWrite, make([]byte, maxPendingWriteBytes+1))
	congesting := <-requests
	_, err := pair.client.BeginWrite(t.Context(), testWrite, time.Millisecond, []byte("refused"))
	require.ErrorIs(t, err, ErrCongested)

	var writing sync.WaitGroup
	for _, payload := range []string{"first", "second"} {
		writing.Go(func() {
			_, err := pair.client.BeginWrite(t.Context(), testWrite, testTimeout, []byte(payload))
			assert.NoError(t, err)
		})
		waitUntil(t, func() bool { return len(pair.client.getLink(serverID).admission) > 0 })
	}
	require.Empty(t, requests)
	congesting.Reply()
	first := <-requests
	require.Equal(t, "first", string(first.Payload))
	// The second write may wait for the first one's reply only if the congesting write took over maxWriteLatency.
	if time.Since(startTime) > maxWriteLatency {
		first.Reply()
	}
	require.Equal(t, "second", string((<-requests).Payload))
	writing.Wait()
}

func TestLostWriteDoesNotKeepALinkCongested(t *testing.T) {
	const slowLatency = 2 * maxWriteLatency
	for _, isLostFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			links := &Links{}
			state := links.getLink(serverID)
			firstTime := state.recordWriteStart(1)
			time.Sleep(time.Millisecond)
			answeredTime := state.recordWriteStart(1)
			if !isLostFirst {
				answeredTime = firstTime
			}
			time.Sleep(slowLatency)
			state.recordOutcome(nil, answeredTime, 1)
			require.Equal(t, !isLostFirst, links.IsCongested(serverID))
			time.Sleep(slowLatency + time.Millisecond)
			require.False(t, links.IsCongested(serverID))

			// Only one write at a time tests the link, until one is fast.
			startTime := state.recordWriteStart(1)
			require.True(t, links.IsCongested(serverID))
			state.recordOutcome(nil, startTime, 1)
			state.recordWriteStart(1)
			require.False(t, links.IsCongested(serverID))
		})
	}
}

// testSink returns its description and chunks as the reply to the commit.
type testSink struct {
	content []byte
	// canWrite is closed to let writes proceed.
	canWrite, aborted chan struct{}
}

func (s *testSink) WriteChunk(_ context.Context, chunk []byte) error {
	<-s.canWrite
	s.content = append(s.content, chunk...)
	return nil
}

func (s *testSink) Commit(context.Context) ([]byte, error) { return s.content, nil }

func (s *testSink) Abort() { close(s.aborted) }

func openTestStream(t *testing.T, idleTimeout time.Duration) (*Stream, *testSink) {
	pair, sink := newTestPair(t), &testSink{canWrite: make(chan struct{}), aborted: make(chan struct{})}
	NewReceiver(ReceiverOptions{
		Transport: pair.server.options.Transport, IdleTimeout: idleTimeout,
		OpenSink: func(_ ids.NodeID, description []byte) (Sink, error) {
			sink.content = description
			return sink, nil
		},
		StartTask: func(task func(context.Context)) error {
			go task(t.Context())
			return nil
		},
	})
	return pair.client.OpenStream(serverID, transport.ChannelBulkStream, []byte("name:")), sink
}

func TestStreamWaitsForItsWindow(t *testing.T) {
	stream, sink := openTestStream(t, testTimeout)
	for index := range byte(streamWindowSize) {
		require.NoError(t, stream.WriteChunk(t.Context(), []byte{'0' + index}, AbandonNever))
	}
	require.ErrorIs(t, stream.WriteChunk(t.Context(), []byte("lost"), AbandonIfStalled), ErrUnresponsive)
	close(sink.canWrite)
	require.NoError(t, stream.WriteChunk(t.Context(), []byte("end"), AbandonNever))
	reply, err := stream.BeginCommit().WaitForReply(t.Context())
	require.NoError(t, err)
	require.Equal(t, "name:0123end", string(reply))
}

func TestAbortReleasesSink(t *testing.T) {
	stream, sink := openTestStream(t, time.Hour)
	stream.Abort()
	<-sink.aborted
}

func TestIdleTimeoutReleasesSink(t *testing.T) {
	stream, sink := openTestStream(t, CheckInterval)
	<-sink.aborted
	_, err := stream.BeginCommit().WaitForReply(t.Context())
	require.Error(t, err)
}

func TestKeepAliveOutlastsIdleTimeout(t *testing.T) {
	const idleTimeout = 2 * keepAliveInterval
	stream, _ := openTestStream(t, idleTimeout)
	time.Sleep(idleTimeout + keepAliveInterval/4)
	_, err := stream.BeginCommit().WaitForReply(t.Context())
	require.NoError(t, err)
}

func TestLostChunkFailsCommit(t *testing.T) {
	stream, sink := openTestStream(t, testTimeout)
	stream.chunkCount++
	commit := stream.BeginCommit()
	<-commit.GetFinished() // WaitForReply alone would give up on a machine that stalls.
	_, err := commit.WaitForReply(t.Context())
	require.ErrorContains(t, err, "sender has sent 1 chunks, but 0 have arrived")
	<-sink.aborted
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
