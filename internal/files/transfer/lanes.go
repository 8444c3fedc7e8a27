package transfer

import "serafin.example/store/internal/net/transport"

const (
	// maxPolledSize is the length up to which a message costs the event loop less than waking another thread.
	maxPolledSize = 32 << 10
	// maxSharedLaneBytes is the queue up to which a further stream uses the same connection. BBR paces a
	// connection by its past rate, so streams are faster on one busy connection than on several idle ones.
	maxSharedLaneBytes = 2 << 20
)

// selectConnection sets the channel of a stream of about size bytes. Lower lanes are preferred, so they stay warm.
func (s *Stream) selectConnection(size int) {
	if s.message.Channel == transport.ChannelBulkBacklog {
		return
	}
	if s.message.Channel = transport.ChannelBulk; size <= maxPolledSize || s.message.Node == s.links.self {
		return
	}
	lanes, best := &s.link.laneBytes, 0
	if s.UsesLastLane {
		best = len(lanes) - 1
	}
	for lane := best + 1; lane < len(lanes) && lanes[best].Load() > maxSharedLaneBytes; lane++ {
		isEstablished := s.links.options.Transport.PrepareConnection(s.message.Node, transport.ChannelBulkWrite+transport.Channel(lane))
		if isEstablished && lanes[lane].Load() < lanes[best].Load() {
			best = lane
		}
	}
	s.message.Channel, s.laneBytes = transport.ChannelBulkWrite+transport.Channel(best), &lanes[best]
}

func (s *Stream) addLaneBytes(count int) {
	if s.laneBytes != nil {
		s.laneBytes.Add(int64(count))
	}
}
