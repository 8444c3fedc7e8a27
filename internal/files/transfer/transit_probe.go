package transfer

// A write can be slow because it waits for the link, or because its destination takes long to store it. Only the first
// is congestion. A probe directly behind a write tells them apart: it crosses after the write's bytes, and is answered at once.

import (
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// transitProbe is guarded by link.mutex.
type transitProbe struct {
	// startTime is that of the running probe, or zero.
	startTime time.Time
	// fastTime is the end of the last probe if that took at most maxWriteLatency, and otherwise zero.
	fastTime time.Time
}

// showsFreeLink lets a result last for writeLatency, within which a further write starts the next probe.
func (p *transitProbe) showsFreeLink(now time.Time, writeLatency time.Duration) bool {
	return now.Sub(p.fastTime) < writeLatency && (p.startTime.IsZero() || now.Sub(p.startTime) <= maxWriteLatency)
}

// probeTransit follows a write on channel. It sends nothing while writes are fast.
func (l *Links) probeTransit(node ids.NodeID, channel transport.Channel, state *link) {
	state.mutex.Lock()
	isDue := state.writeLatency > maxWriteLatency && state.transit.startTime.IsZero()
	if isDue {
		state.transit.startTime = time.Now()
	}
	state.mutex.Unlock()
	if !isDue {
		return
	}
	// The call bypasses StartCall, which would take its latency for that of node.
	l.options.Transport.StartCall(node, channel, methodProbe, streamCallTimeout, func(_ []byte, err error) {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		isFast := err == nil && time.Since(state.transit.startTime) <= maxWriteLatency
		if state.transit = (transitProbe{}); isFast {
			state.transit.fastTime = time.Now()
		}
	})
}
