package transfer

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/net/transport"
)

// testSink returns its description and the length of its stream as the reply to the commit.
type testSink struct {
	description string
	size        atomic.Int64
	// canWrite is closed to let writes beyond InitialWindow proceed.
	canWrite, aborted chan struct{}
}

func newTestSink() *testSink {
	return &testSink{canWrite: make(chan struct{}), aborted: make(chan struct{})}
}

func (s *testSink) WriteSegment(ctx context.Context, segment iobuffer.Shared) error {
	if s.size.Add(int64(len(segment.Data))) > InitialWindow {
		select {
		case <-s.canWrite:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *testSink) Commit(_ context.Context, last iobuffer.Shared, done func([]byte, error)) {
	done(fmt.Append([]byte(s.description), s.size.Add(int64(len(last.Data)))), nil)
}

func (s *testSink) Abort() { close(s.aborted) }

const testDescription = "name:"

func startTestReceiver(t *testing.T, network *transport.Transport, idleTimeout time.Duration) *testSink {
	sink := newTestSink()
	NewReceiver(t.Context(), ReceiverOptions{
		Transport: network, IdleTimeout: idleTimeout,
		OpenSink: func(_ ids.NodeID, message []byte) (Destination, error) {
			sink.description = string(message[:len(testDescription)])
			return Destination{Sink: sink, DescriptionLength: len(testDescription)}, nil
		},
		StartTask: func(task func(context.Context)) error {
			go task(t.Context())
			return nil
		},
	})
	return sink
}

func (p testPair) openStream(node ids.NodeID) *Stream {
	return p.client.OpenStream(node, transport.ChannelBulk, []byte(testDescription))
}

func newSegment(length int) iobuffer.Shared { return iobuffer.Shared{Data: make([]byte, length)} }

// openTestStream returns a stream that has sent one byte.
func openTestStream(t *testing.T, idleTimeout time.Duration) (*Stream, *testSink) {
	pair := newTestPair(t)
	stream, sink := pair.openStream(serverID), startTestReceiver(t, pair.server.options.Transport, idleTimeout)
	require.NoError(t, stream.WriteSegment(t.Context(), newSegment(1)))
	return stream, sink
}

func commitStream(t *testing.T, stream *Stream, lastLength int) (string, error) {
	commit := stream.BeginCommit(t.Context(), newSegment(lastLength))
	<-commit.GetFinished() // WaitForReply alone would give up on a machine that stalls.
	reply, err := commit.WaitForReply(t.Context())
	return string(reply), err
}

func TestSegmentsArriveBeforeTheCommit(t *testing.T) {
	stream, sink := openTestStream(t, testTimeout)
	waitUntil(t, func() bool { return sink.size.Load() == 1 })
	reply, err := commitStream(t, stream, 2)
	require.NoError(t, err)
	require.Equal(t, "name:3", reply)
}

func TestStreamOfOneSegmentIsOneMessage(t *testing.T) {
	pair := newTestPair(t)
	pair.server.options.Transport.Handle(methodSingleSegment, transport.ScopeSite, func(request *transport.Request) { request.Reply(request.Payload) })
	reply, err := commitStream(t, pair.openStream(serverID), 2)
	require.NoError(t, err)
	require.Equal(t, "name:\x00\x00", reply)
}

func TestStreamWaitsForItsWindow(t *testing.T) {
	stream, sink := openTestStream(t, testTimeout)
	require.NoError(t, stream.WriteSegment(t.Context(), newSegment(windowBytes)))
	ctx, cancel := context.WithTimeout(t.Context(), 2*CheckInterval)
	defer cancel()
	require.ErrorIs(t, stream.WriteSegment(ctx, newSegment(100)), context.DeadlineExceeded)
	close(sink.canWrite)
	require.NoError(t, stream.WriteSegment(t.Context(), newSegment(1)))
	reply, err := commitStream(t, stream, 0)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(testDescription, windowBytes+2), reply)
	waitUntil(t, func() bool { return stream.laneBytes.Load() == 0 && stream.link.unacknowledgedBytes.Load() == 0 })
}

func TestQuorumDoesNotWaitForALaggingNode(t *testing.T) {
	pair := newTestPair(t)
	startTestReceiver(t, pair.server.options.Transport, testTimeout)
	close(startTestReceiver(t, pair.client.options.Transport, testTimeout).canWrite)
	lagging, local := pair.openStream(serverID), pair.openStream(clientID)
	for range 2 * maxLagBytes / laterSegmentSize {
		require.NoError(t, WriteToQuorum(t.Context(), []*Stream{lagging, local}, 1, newSegment(laterSegmentSize)))
	}
	_, err := commitStream(t, lagging, 0)
	require.ErrorIs(t, err, errLagging)
	reply, err := commitStream(t, local, 0)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(testDescription, 2*maxLagBytes), reply)
}

func TestStreamAvoidsTheConnectionOfALargeOne(t *testing.T) {
	large, _ := openTestStream(t, testTimeout)
	require.NoError(t, large.WriteSegment(t.Context(), newSegment(windowBytes)))
	waitUntil(t, func() bool {
		next := large.links.OpenStream(serverID, transport.ChannelBulk, nil)
		next.selectConnection(initialSegmentSize)
		return next.message.Channel > large.message.Channel
	})
}

func TestAbortReleasesSink(t *testing.T) {
	stream, sink := openTestStream(t, time.Hour)
	stream.Abort()
	<-sink.aborted
	require.Zero(t, stream.laneBytes.Load())
}

func TestIdleTimeoutReleasesSink(t *testing.T) {
	stream, sink := openTestStream(t, CheckInterval)
	<-sink.aborted
	_, err := commitStream(t, stream, 0)
	require.Error(t, err)
}

func TestKeepAliveOutlastsIdleTimeout(t *testing.T) {
	const idleTimeout = 2 * keepAliveInterval
	stream, _ := openTestStream(t, idleTimeout)
	time.Sleep(idleTimeout + keepAliveInterval/4)
	_, err := commitStream(t, stream, 0)
	require.NoError(t, err)
}

func TestLostSegmentFailsCommit(t *testing.T) {
	stream, sink := openTestStream(t, testTimeout)
	stream.segmentCount++
	_, err := commitStream(t, stream, 0)
	require.ErrorContains(t, err, "sender has sent 2 segments, but 1 have arrived")
	<-sink.aborted
}
