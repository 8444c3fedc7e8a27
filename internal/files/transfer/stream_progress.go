package transfer

// On a slow link a stream's segments can queue for minutes. The receiving transport answers arriving bytes
// twice per second, which tells such a stream from one that is stalled.

import (
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/net/transport"
)

const (
	// progressInterval is the least time between two calls of Stream.OnProgress by the watcher.
	progressInterval = 250 * time.Millisecond
	// maxConnectionSilence is the time without received bytes after which a probe decides whether the destination is unresponsive.
	maxConnectionSilence = 1250 * time.Millisecond
)

// progressWatcher is the state of the timer of one stream over InitialWindow.
type progressWatcher struct {
	stream *Stream
	// marker is a probe on the stream's connection, behind the segment that was sent at markedSendTime. It may be nil.
	marker         *Call
	markedSendTime int64
	checkTime      time.Duration
}

func (s *Stream) startProgressWatcher() {
	watcher := &progressWatcher{stream: s, checkTime: clock.ReadClock()}
	s.watchStartTime.Store(int64(watcher.checkTime))
	time.AfterFunc(progressInterval, watcher.checkProgress)
}

// checkProgress runs until the stream has ended. Bytes that follow its last segment are no progress.
func (w *progressWatcher) checkProgress() {
	s, network, now := w.stream, w.stream.links.options.Transport, clock.ReadClock()
	if s.IsFinished() {
		return
	}
	isInTransit := w.marker != nil && !w.marker.IsFinished()
	hasAdvanced := isInTransit && network.GetReadTime(s.message.Node, s.message.Channel) > w.checkTime
	for lane := range transport.Channel(transport.WriteLaneCount) {
		hasAdvanced = hasAdvanced || s.awaitsAdmission.Load() && network.GetReadTime(s.message.Node, transport.ChannelBulkWrite+lane) > w.checkTime
	}
	if w.checkTime = now; hasAdvanced {
		s.OnProgress()
	}
	if sendTime := s.lastSendTime.Load(); !isInTransit && sendTime != w.markedSendTime {
		w.marker, w.markedSendTime = s.links.newCall(s.message.Node), sendTime
		network.StartCall(s.message.Node, s.message.Channel, methodProbe, streamCallTimeout, w.marker.finish)
	}
	time.AfterFunc(progressInterval, w.checkProgress)
}

// isAdvancing overrules a late probe, which may only wait in the link's queue. s may be nil.
func (s *Stream) isAdvancing() bool {
	if s == nil {
		return false
	}
	watchStartTime := time.Duration(s.watchStartTime.Load())
	if watchStartTime == 0 || !s.links.options.Health.IsUp(s.message.Node) {
		return false
	}
	return clock.ReadClock()-max(watchStartTime, s.links.options.Transport.GetReadTime(s.message.Node, s.message.Channel)) < maxConnectionSilence
}

// AwaitsUnresponsiveNode reports whether a segment is unacknowledged and its destination is silent. Any goroutine may call it.
func (s *Stream) AwaitsUnresponsiveNode() bool {
	if s.window.unacknowledgedBytes.Load() == 0 {
		return false
	}
	waitDuration := clock.ReadClock() - time.Duration(s.lastSendTime.Load())
	return waitDuration > maxConnectionSilence && !s.isAdvancing() && s.links.IsUnresponsive(s.message.Node, time.Now().Add(-waitDuration))
}
