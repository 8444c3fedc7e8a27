package liveness

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const (
	// mtuPrecheckDuration exceeds one timeout of a silent connection, so a precheck makes at least two attempts.
	mtuPrecheckDuration = 5 * time.Second
	// mtuPrecheckRetryDelay exceeds the transport's redial delay.
	mtuPrecheckRetryDelay = 100 * time.Millisecond
	// mtuPrecheckInterval follows a precheck that found nothing. It bounds the load that prechecks add to a congested link.
	mtuPrecheckInterval = 10 * time.Second
	// mtuPrecheckChannel has the least traffic between the sites, so a precheck rarely queues.
	mtuPrecheckChannel = transport.ChannelBulkRead
)

// paddedReplyRequest begins a heartbeat between the sites whose reply must be padded.
var paddedReplyRequest = []byte{1}

// startMTUPrecheck starts the MTU checks if no large frame passes in one direction, on any connection of this process,
// although node answers heartbeats. A congested link loses large packets too, and a check could then
// stall the connection of the heartbeats. At most one precheck runs at a time.
func (m *Monitor) startMTUPrecheck(node ids.NodeID) {
	if m.isInSite(node) || node == ids.Witness || !m.IsUp(node) || m.isPrecheckRunning.Swap(true) {
		return
	}
	go func() {
		defer m.isPrecheckRunning.Store(false)
		counts := m.options.Transport.GetLargeFrameCounts()
		if m.isDirectionBlocked(node, heartbeatPadding, &counts.Sent) || m.isDirectionBlocked(node, paddedReplyRequest, &counts.Received) {
			m.updateDetector(func(d *detector) {
				slog.Warn("a node of the peer site answers heartbeats, but no large packet passes; check the path's MTU", "node", node)
				d.peer.recordPrecheckFailure(node)
			})
		} else {
			time.Sleep(mtuPrecheckInterval)
		}
	}()
}

// isDirectionBlocked reports whether heartbeats with payload fail for mtuPrecheckDuration while frameCount is constant.
func (m *Monitor) isDirectionBlocked(node ids.NodeID, payload []byte, frameCount *atomic.Uint64) bool {
	network, initialCount := m.options.Transport, frameCount.Load()
	for startTime := time.Now(); time.Since(startTime) < mtuPrecheckDuration; time.Sleep(mtuPrecheckRetryDelay) {
		ctx, cancel := context.WithTimeout(context.Background(), mtuCheckTimeout)
		_, err := network.Call(ctx, node, mtuPrecheckChannel, methodHeartbeat, payload)
		cancel()
		if err == nil || frameCount.Load() != initialCount || !m.IsUp(node) {
			return false
		}
	}
	return true
}
