package transport

import (
	"errors"

	"serafin.example/store/internal/ids"
)

var errReset = errors.New("connection was reset after an outage of the node")

// ResetConnections closes the established connections to node on the selected channels, and fails their
// pending calls. It is for connections that predate an outage, whose silence would otherwise be noticed
// only after several seconds. A dial in progress continues until handshakeTimeout.
func (t *Transport) ResetConnections(node ids.NodeID, isSelected func(Channel) bool) {
	for channel := range channelCount {
		t.mutex.RLock()
		outbound := t.outbound[route{node, channel}]
		t.mutex.RUnlock()
		if outbound != nil && isSelected(channel) && outbound.isEstablished() {
			outbound.fail(errReset)
		}
	}
}

func (c *connection) isEstablished() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.wakeWriter != nil
}
