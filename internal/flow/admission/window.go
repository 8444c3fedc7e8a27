package admission

// Link sets a limit only after it has measured a queue. That is too late for bytes that others must queue behind:
// large records, in the logs of the shards, and pushed files, on the connections of uploads. Their limiters always have a limit.

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// At the recent rate, the link delivers one window in windowRoundTripCount round trips, or in minWindowDuration if that is longer.
	windowRoundTripCount = 4
	minWindowDuration    = 250 * time.Millisecond
	minRecordWindow      = 1 << 20
	minPushWindow        = 256 << 10
	// Pushes displace uploads while their pending bytes and those of the last second exceed 1/displacementRatio of a second of uploads.
	displacementRatio = 5
	// maxSmallRecordBytes is the length of JSON up to which only Processing limits a write.
	maxSmallRecordBytes = 8 << 10
	// maxRetentionDuration bounds the time for which the record of a failed write counts as in flight.
	maxRetentionDuration = 10 * time.Second
)

func (c *Controller) computeWindowLocked(usage intervalUsage, minWindow int64) int64 {
	windowDuration := max(minWindowDuration, windowRoundTripCount*c.roundTrips.base.getValue())
	return max(minWindow, int64(usage.costPerSecond*windowDuration.Seconds()))
}

// retainedPermit covers a record that may remain in a shard's log after its request has failed.
type retainedPermit struct {
	Permit
	expiryTime time.Time
}

func (l *Limiter) getCostPerSecond() (total float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, rate := range l.costPerSecond {
		total += rate
	}
	return total
}

func (l *Limiter) isBehindBurst() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.overload.isBehindBurst
}

// updateWindowsLocked keeps pushes within the limit of Link while uploads wait for it, except in a burst of pushes,
// whose requests have already waited for their own uploads. Their window counts the delivered uploads too,
// since all pushes begin at once when a site returns. See journal/site-return.md.
func (c *Controller) updateWindowsLocked(now time.Time) (isActive bool) {
	if c.isLinkSaturated.Load() {
		c.saturatedIntervalCount.Add(1)
	}
	c.retainedPermits = slices.DeleteFunc(c.retainedPermits, func(retained *retainedPermit) bool {
		if c.isLinkSaturated.Load() && now.Before(retained.expiryTime) {
			return false
		}
		retained.Release()
		return true
	})
	link, uploadRate, isBurst := c.Link.getState(), c.Link.getCostPerSecond(), c.Link.isBehindBurst()
	processingRate := c.Processing.getCostPerSecond()
	hasPushes := c.pushes.endInterval(func(usage intervalUsage) int64 {
		displacedRate := displacementRatio * (usage.costPerSecond + float64(usage.demand))
		c.Link.isDisplaced.Store(displacedRate > uploadRate)
		// A step holds its permit of Processing while it waits for pushes.
		c.Processing.isDisplaced.Store(displacedRate > processingRate)
		usage.costPerSecond = max(usage.costPerSecond, float64(c.pushBytesPerSecond.Swap(0))) + uploadRate
		if link.Queued > 0 && !isBurst {
			return min(c.computeWindowLocked(usage, minPushWindow), max(link.Limit, minPushWindow))
		}
		return c.computeWindowLocked(usage, minPushWindow)
	})
	return c.records.endInterval(func(usage intervalUsage) int64 { return c.computeWindowLocked(usage, minRecordWindow) }) || hasPushes
}

// acquireRecordPermit refuses only after timeout, and not if a few stalled writes, as in a failover, have caused the wait.
func (c *Controller) acquireRecordPermit(ctx context.Context, tenant ids.Tenant, byteCount, arrivalCount int64, timeout time.Duration) (Permit, error) {
	if timeout <= 0 && c.wasLinkSaturated(arrivalCount) {
		return Permit{}, c.records.newRefusal()
	}
	account, arrivalState := Account{tenant, ClassUpload}, c.records.getState()
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	permit, err := c.records.WaitForPermit(waitCtx, account, byteCount)
	switch {
	case err == nil || ctx.Err() != nil:
		return permit, err
	case c.wasLinkSaturated(arrivalCount), arrivalState.Used+arrivalState.Queued >= minProcessingLimit:
		return Permit{}, c.records.newRefusal()
	default:
		return c.records.takePermit(account, byteCount), nil
	}
}

// wasLinkSaturated covers the time since saturatedIntervalCount was arrivalCount.
func (c *Controller) wasLinkSaturated(arrivalCount int64) bool {
	return c.isLinkSaturated.Load() || c.saturatedIntervalCount.Load()-arrivalCount >= engageSampleCount
}

func (c *Controller) retainPermit(permit Permit) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retainedPermits = append(c.retainedPermits, &retainedPermit{permit, time.Now().Add(maxRetentionDuration)})
}
