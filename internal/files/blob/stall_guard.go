package blob

// A write that has waited in a paused node or in the network may be older than the delete of its file, and would count as a new upload.
// So a node refuses all writes and renewals just after a long stall, and closes the connections of nodes that it has long not heard.
// A sender that still needs the write uses another node, or repeats it.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

const (
	stallCheckInterval = time.Second
	// A stall is long if two checks are half of the grace period apart, and at least minLongStall.
	minLongStall = 3 * time.Second
	// stallRefusalDuration is the time in which a node reads what its sockets have received during a stall.
	stallRefusalDuration = 2 * time.Second
)

var errAfterStall = errors.New("the node has just resumed after a stall, and the write may be older than the grace period")

// stallGuard holds results of clock.ReadClock.
type stallGuard struct{ checkTime, refusalEndTime atomic.Int64 }

// checkNoRecentStall also finds a stall that runStallChecks has not seen yet.
func (e *environment) checkNoRecentStall() error {
	checkTime, now := time.Duration(e.stalls.checkTime.Load()), clock.ReadClock()
	if now-checkTime > max(e.options.GracePeriod/2, minLongStall) {
		e.stalls.refusalEndTime.Store(int64(now + stallRefusalDuration))
	}
	if now < time.Duration(e.stalls.refusalEndTime.Load()) {
		return errAfterStall
	}
	return nil
}

func (e *environment) runStallChecks(ctx context.Context) {
	for resetTime := clock.ReadClock(); clock.Sleep(ctx, stallCheckInterval) == nil; {
		now := clock.ReadClock()
		_ = e.checkNoRecentStall() // It starts the refusals.
		e.stalls.checkTime.Store(int64(now))
		// A connection is closed after one or two such periods.
		if now-resetTime >= max(e.options.GracePeriod/3, stallCheckInterval) {
			resetTime = now
			e.options.Transport.ResetSilentInboundConnections(func(node ids.NodeID) bool { return node != ids.Witness && !e.isUp(node) })
		}
	}
}
