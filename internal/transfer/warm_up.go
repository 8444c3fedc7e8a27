package transfer

import (
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

const (
	// warmUpSize takes a new connection through TCP's slow start, which would cost its first file several round trips.
	warmUpSize = 384 << 10
	// Each warm-up needs warmUpCreditBytes of streamed writes to the peer site, so a lightly loaded node sends none.
	warmUpCreditBytes = 8 << 20
)

// WarmUpConnection sends padding on the first write connection to node, unless that has carried a file or padding since its last failure.
func (l *Links) WarmUpConnection(node ids.NodeID) {
	if l.warmUpCredit.Load() < warmUpCreditBytes || l.getLink(node).isWarm.Swap(true) {
		return
	}
	l.warmUpCredit.Store(0)
	l.StartCall(Message{Node: node, Channel: transport.ChannelBulkWrite, Method: methodProbe, Timeout: streamCallTimeout},
		func([]byte, error) {}, make([]byte, warmUpSize))
}
