package transport

import (
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// maxReordering is the time by which a reply may follow that of a later call and still count as queued.
const maxReordering = 3 * time.Second

// connectionProgress holds readings of monotime for a connection that carries files or snapshots between the
// sites. Its calls may queue for any time on a slow link, so their timeouts count from the last received byte.
type connectionProgress struct {
	// readTime also advances while a request is in transit, because the acceptor then sends frameKeepAlive.
	readTime atomic.Int64
	// answeredStartTime is the start of the call that was answered last.
	answeredStartTime atomic.Int64
}

// startTimer does nothing for a nil call or a zero timeout.
func (p *pendingCall) startTimer(timeout time.Duration) {
	if p != nil && timeout != 0 {
		p.startTime = clock.ReadClock()
		p.timer.Store(p.channel.startTimer(timeout, func() { p.checkTimeout(timeout) }))
	}
}

// checkTimeout fails a call whose connection has received nothing for timeout, or whose handler is late.
func (p *pendingCall) checkTimeout(timeout time.Duration) {
	if p.isFinished.Load() || p.connection == nil || p.connection.progress.readTime.Load() == 0 {
		p.finish(nil, ErrTimeout)
		return
	}
	progress := &p.connection.progress
	switch remaining := time.Duration(progress.readTime.Load()) + timeout - clock.ReadClock(); {
	case remaining <= 0:
		p.finish(nil, ErrTimeout)
	case time.Duration(progress.answeredStartTime.Load()) > p.startTime+maxReordering:
		// Both requests may have left the queue just now.
		p.timer.Store(p.channel.startTimer(maxReordering, func() { p.finish(nil, ErrTimeout) }))
	default:
		p.timer.Store(p.channel.startTimer(remaining, func() { p.checkTimeout(timeout) }))
	}
}

// hasProgressTimeouts reports whether the connection of key maintains its connectionProgress.readTime.
func (t *Transport) hasProgressTimeouts(key route) bool {
	return key.channel >= ChannelBulkStream && key.node.GetSite() != t.options.Self.GetSite()
}

// GetReadTime returns the reading of monotime at which the outbound connection last received bytes. It is 0
// unless the connection exists and carries files or snapshots between the sites.
func (t *Transport) GetReadTime(node ids.NodeID, channel Channel) time.Duration {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.outbound[route{node, channel}].getReadTime()
}

// GetReadClock returns the equivalent of Transport.GetReadTime for the connection on which r arrived.
func (r *Request) GetReadClock() func() time.Duration { return r.connection.getReadTime }

// getReadTime accepts a nil connection.
func (c *connection) getReadTime() time.Duration {
	if c == nil {
		return 0
	}
	return time.Duration(c.progress.readTime.Load())
}

// trackReadTime extends onRead if the connection of key maintains its connectionProgress.readTime.
func (t *Transport) trackReadTime(key route, tracked *connection, onRead func()) func() {
	if !t.hasProgressTimeouts(key) {
		return onRead
	}
	return func() {
		onRead()
		tracked.progress.readTime.Store(int64(clock.ReadClock()))
	}
}
