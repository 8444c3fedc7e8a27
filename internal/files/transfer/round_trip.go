package transfer

import (
	"encoding/binary"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// probeReplySize is the length of a reading of the replier's monotonic clock.
const probeReplySize = 8

func answerProbe(request *transport.Request) {
	request.Reply(binary.BigEndian.AppendUint64(nil, uint64(clock.ReadClock())))
}

// MeasureRoundTrip sends a probe that waits behind no file, and calls done only if node answers.
// returnDelay is the reply's delay plus the offset between the clocks, or 0 if it is unknown.
func (l *Links) MeasureRoundTrip(node ids.NodeID, done func(roundTrip, returnDelay time.Duration)) {
	startTime := time.Now()
	l.options.Transport.StartCall(node, transport.ChannelControl, methodProbe, probeTimeout, func(reply []byte, err error) {
		var returnDelay time.Duration
		if len(reply) == probeReplySize {
			returnDelay = clock.ReadClock() - time.Duration(binary.BigEndian.Uint64(reply))
		}
		if err == nil {
			done(time.Since(startTime), returnDelay)
		}
	})
}
