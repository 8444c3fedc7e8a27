package transfer

// TCP's slow start makes the first file on a connection between the sites take several round trips. See journal/cold-connections.md.

import (
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// minWarmUpSize is the stream size up to which slow start takes no longer than a warm-up.
const minWarmUpSize = 64 << 10

// padding is read-only.
var padding [InitialWindow]byte

// warmUp is the state of a link's first write lane.
type warmUp struct{ isRunning, isComplete atomic.Bool }

// WarmUpConnection reports whether a stream of streamSize bytes to node would wait for neither a handshake nor slow start.
// Otherwise it opens the connection, and sends that many bytes of padding once. It does not block.
func (l *Links) WarmUpConnection(node ids.NodeID, streamSize int64) (isReady bool) {
	state, isEstablished := &l.getLink(node).warmUp, l.options.Transport.PrepareConnection(node, transport.ChannelBulkWrite)
	if !isEstablished {
		state.isComplete.Store(false)
	}
	if streamSize <= minWarmUpSize || state.isComplete.Load() {
		return isEstablished
	}
	if !state.isRunning.Swap(true) {
		// The call bypasses StartCall, which would take its latency for that of node.
		l.options.Transport.StartCall(node, transport.ChannelBulkWrite, methodProbe, streamCallTimeout, func(_ []byte, err error) {
			state.isComplete.Store(err == nil)
			state.isRunning.Store(false)
		}, padding[:min(streamSize, InitialWindow)])
	}
	return false
}
