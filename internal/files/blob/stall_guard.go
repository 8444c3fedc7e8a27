package blob

// A write that has waited in a paused node or in the network may be older than the delete of its file, and would count as a new upload.
// So a node refuses all writes and renewals just after a long stall, and closes the connections that have long been silent.
// A sender that still needs the write uses another node, or repeats it.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const (
	stallCheckInterval = time.Second
	// A stall is long if two checks are half of the grace period apart, and at least minLongStall.
	minLongStall = 3 * time.Second
	// stallRefusalDuration is the time in which a node reads what its sockets have received during a stall.
	stallRefusalDuration = 2 * time.Second
	keepAlivesPerReset   = 3
)

var errAfterStall = errors.New("the node has just resumed after a stall, and the write may be older than the grace period")

type stallGuard struct {
	// These are results of clock.ReadClock.
	checkTime, refusalEndTime atomic.Int64
	// agreedCheckTime is checkTime by the agreed time, in Unix nanoseconds, which also counts a suspension of the machine.
	agreedCheckTime atomic.Int64
}

func (e *environment) readAgreedNanoseconds() int64 {
	now, _ := e.options.ReadAgreedTime() // A wrong guess causes only a short refusal.
	return now.UnixNano()
}

func (e *environment) recordStallCheck(now time.Duration, agreedNow int64) {
	e.stalls.checkTime.Store(int64(now))
	e.stalls.agreedCheckTime.Store(agreedNow)
}

// checkNoRecentStall also finds a stall that runStallChecks has not seen yet.
func (e *environment) checkNoRecentStall() error {
	checkTime, agreedCheckTime, now := time.Duration(e.stalls.checkTime.Load()), e.stalls.agreedCheckTime.Load(), clock.ReadClock()
	if max(now-checkTime, time.Duration(e.readAgreedNanoseconds()-agreedCheckTime)) > max(e.options.GracePeriod/2, minLongStall) {
		e.stalls.refusalEndTime.Store(int64(now + stallRefusalDuration))
	}
	if now < time.Duration(e.stalls.refusalEndTime.Load()) {
		return errAfterStall
	}
	return nil
}

// getResetInterval is such that a connection is closed after one or two of these intervals of silence.
func (e *environment) getResetInterval() time.Duration {
	return max(e.options.GracePeriod/3, stallCheckInterval)
}

func (e *environment) hasKeepAlives() bool {
	return e.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules)
}

func carriesFiles(channel transport.Channel) bool {
	return channel >= transport.ChannelBulk && channel != transport.ChannelSnapshot
}

func (e *environment) runStallChecks(ctx context.Context) {
	var keepAlives sync.WaitGroup
	defer keepAlives.Wait()
	keepAlives.Go(func() { e.runKeepAlives(ctx) })
	for resetTime := clock.ReadClock(); clock.Sleep(ctx, stallCheckInterval) == nil; {
		now, agreedNow := clock.ReadClock(), e.readAgreedNanoseconds()
		_ = e.checkNoRecentStall() // It starts the refusals.
		e.recordStallCheck(now, agreedNow)
		if now-resetTime >= e.getResetInterval() {
			resetTime = now
			e.options.Transport.ResetSilentInboundConnections(func(node ids.NodeID, channel transport.Channel) bool {
				return node != ids.Witness && (!e.isUp(node) || carriesFiles(channel) && e.hasKeepAlives())
			})
		}
	}
}

// runKeepAlives lets the other nodes tell an idle connection from one whose bytes the network holds back.
func (e *environment) runKeepAlives(ctx context.Context) {
	for clock.Sleep(ctx, e.getResetInterval()/keepAlivesPerReset) == nil {
		if e.hasKeepAlives() {
			e.options.Transport.SendKeepAlives(carriesFiles)
		}
	}
}
