package sitemap

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// DeliveryTimeout bounds Manager.DeliverMap.
const DeliveryTimeout = time.Second

// DeliveryReport is one node's result of DeliverMap.
type DeliveryReport struct {
	// ConfirmedNodes have stored the sender's map or a newer one.
	ConfirmedNodes []ids.NodeID `json:"confirmed_nodes"`
	// LiveNodes are up according to the sender.
	LiveNodes []ids.NodeID `json:"live_nodes"`
}

// DeliverMap sends this node's map, or its pending fence, to all members, and waits for those that are up.
func (m *Manager) DeliverMap(ctx context.Context) (report DeliveryReport) {
	current := m.cache.getMap()
	method, payload := methodInstallMap, encodeMessage(current.record)
	if current.pendingFence != nil {
		method, payload = methodInstallFence, encodeMessage(current.pendingFence)
	}
	for _, node := range current.GetNodes() {
		if m.isUp(node) {
			report.LiveNodes = append(report.LiveNodes, node)
		} else {
			// A starting node counts as down, and may have read an older map.
			m.options.Transport.StartCall(node, transport.ChannelRequest, method, DeliveryTimeout, func([]byte, error) {}, payload)
		}
	}
	for reply := range m.callNodes(ctx, report.LiveNodes, method, DeliveryTimeout, func(ids.NodeID) []byte { return payload }) {
		if reply.err == nil {
			report.ConfirmedNodes = append(report.ConfirmedNodes, reply.node)
		}
	}
	return report
}
