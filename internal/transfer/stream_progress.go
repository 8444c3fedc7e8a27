package transfer

import "time"

const (
	// maxUnobservedBytes is the queue of a connection above which the segments within InitialWindow are acknowledged too.
	maxUnobservedBytes = 256 << 10
	// progressInterval is the least time between two calls of Stream.OnProgress.
	progressInterval = 250 * time.Millisecond
)

// requestAcknowledgement follows a one-way segment. On a slow link, the initial windows of a few streams outlast a request's timeout.
func (s *Stream) requestAcknowledgement(sendTime int64) {
	if s.OnProgress != nil && s.laneBytes != nil && s.laneBytes.Load() > maxUnobservedBytes {
		s.links.options.Transport.StartCall(s.message.Node, s.message.Channel, methodStream, streamCallTimeout,
			func(_ []byte, err error) { s.recordDelivery(sendTime, err) }, s.encodeHeader(kindKeepAlive, 0))
	}
}

func (s *Stream) recordDelivery(sendTime int64, err error) {
	if err == nil {
		s.link.deliveredSendTime.Store(sendTime)
	}
}

// watchProgress runs until the stream has ended. A message that was sent after its last segment is no progress.
func (s *Stream) watchProgress(previousSendTime int64) {
	time.AfterFunc(progressInterval, func() {
		if s.isCanceled.Load() || s.GetFailure() != nil {
			return
		}
		sendTime := s.link.deliveredSendTime.Load()
		if sendTime != previousSendTime && sendTime <= s.lastSendTime.Load() {
			s.OnProgress()
		}
		s.watchProgress(sendTime)
	})
}
