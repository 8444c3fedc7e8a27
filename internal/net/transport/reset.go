package transport

import (
	"errors"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

var errReset = errors.New("connection was reset after an outage of the node")

// ResetConnections closes the established connections to node on the selected channels, and fails their
// pending calls. It is for connections that predate an outage, whose silence would otherwise be noticed
// only after several seconds. A dial in progress continues until handshakeTimeout.
func (t *Transport) ResetConnections(node ids.NodeID, isSelected func(Channel) bool) {
	t.ResetOldConnections(node, 0, isSelected)
}

// ResetOldConnections is ResetConnections, except for connections that were established within minAge.
func (t *Transport) ResetOldConnections(node ids.NodeID, minAge time.Duration, isSelected func(Channel) bool) {
	for channel := range channelCount {
		t.mutex.RLock()
		outbound := t.outbound[route{node, channel}]
		t.mutex.RUnlock()
		if outbound != nil && isSelected(channel) && outbound.isEstablishedFor(minAge) {
			outbound.fail(errReset)
		}
	}
}

// resetConnectionsWithDroppedCalls fails the dropped calls at their callers, where they would otherwise count as
// pending until their timeout.
func (t *Transport) resetConnectionsWithDroppedCalls() {
	for _, inbound := range t.listInboundConnections() {
		if inbound.hasDroppedCall.Load() {
			inbound.fail(errReset)
		}
	}
}

// ResetSilentInboundConnections closes the selected connections that have received nothing since its previous call.
// Requests that the network still holds for them are then never served.
func (t *Transport) ResetSilentInboundConnections(isSelected func(ids.NodeID, Channel) bool) {
	for _, inbound := range t.listInboundConnections() {
		if inbound.isSilent.Swap(true) && isSelected(inbound.peer, inbound.channel) {
			inbound.fail(errReset)
		}
	}
}

// SendKeepAlives keeps the established outbound connections of the selected channels from being silent. It opens none.
func (t *Transport) SendKeepAlives(isSelected func(Channel) bool) {
	t.mutex.RLock()
	connections := maps.Clone(t.outbound)
	t.mutex.RUnlock()
	for key, outbound := range connections {
		if isSelected(key.channel) && outbound.isEstablishedFor(0) {
			outbound.enqueueReply(frameKeepAlive, 0, nil)
		}
	}
}

func (t *Transport) listInboundConnections() []*connection {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.inbound))
}

// WatchConnection returns a function that reports whether the current connection to node on channel is still open.
func (t *Transport) WatchConnection(node ids.NodeID, channel Channel) (isOpen func() bool) {
	t.mutex.RLock()
	outbound := t.outbound[route{node, channel}]
	t.mutex.RUnlock()
	return func() bool { return outbound != nil && !outbound.hasFailed() }
}

func (c *connection) isEstablishedFor(minAge time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writer != nil && time.Since(c.establishmentTime) >= minAge
}
