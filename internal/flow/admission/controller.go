package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

const (
	// MaxPermitBytes is the part of a body that is admitted at once.
	MaxPermitBytes = 1 << 20
	// RequestCost is charged for each request in addition to its bytes, and overloadRequestCost during overload.
	RequestCost         = 4 << 10
	overloadRequestCost = 8 << 10

	probesPerInterval = 4
	idleProbeInterval = 500 * time.Millisecond
	// idleIntervalCount is the number of intervals without work after which the Controller stops its timer.
	idleIntervalCount = int(unusedDuration/updateInterval) + 1

	// linkQueueTarget is the delay in the router's queue at the link's limit.
	linkQueueTarget = 25 * time.Millisecond
	minLinkLimit    = 128 << 10
	linkIncrement   = 16 << 10
	// While the median probe waits for busyLinkDelay, the limit is at most the bytes that the link delivers in
	// the target round trip plus socketQueueTarget. socketQueueBytes lets it grow from one file to two.
	busyLinkDelay     = 15 * time.Millisecond
	socketQueueTarget = 50 * time.Millisecond
	socketQueueBytes  = 320 << 10

	// At the processing limit, the median write takes two round trips plus processingAllowance.
	processingAllowance = 50 * time.Millisecond
	minRoundTrip        = 30 * time.Millisecond
	// minProcessingLimit lets a moderate load pass whose latency has another cause, such as a slow machine.
	minProcessingLimit  = 5 << 20
	processingIncrement = 64 << 10
	minLatencyCount     = 5
)

// StartProbe begins one round trip to a node of the peer site or of this one, and calls done only if it succeeds. It must not block.
type StartProbe func(crossesLink bool, done func(ProbeResult))

// Controller holds the admission state of one node. Its methods are safe for concurrent use.
type Controller struct {
	Memory *Budget
	// Link counts the bytes of files that the peer site has not acknowledged. Its signal is the router's queue.
	Link *Limiter
	// Processing counts requests and their bytes. Its signal is the latency of writes, which covers CPU and disk.
	Processing *Limiter
	// records counts the JSON of large writes in progress, and pushes the unacknowledged bytes of pushed files.
	records, pushes *Limiter
	// pushBytesPerSecond is the rate of the pushes that have ended in this interval.
	pushBytesPerSecond atomic.Int64
	// Pages counts the cost of the lists and feed reads in progress, PageCalls their calls to shards, and BulkRows the rows of bulk sends.
	Pages, PageCalls, BulkRows *Limiter
	Throttle                   Throttle

	startProbe         atomic.Pointer[StartProbe]
	isRunning          atomic.Bool
	getSchedulingDelay atomic.Pointer[func() time.Duration]

	isOverloaded, isLinkSaturated atomic.Bool
	servesBothSites               atomic.Bool
	saturatedIntervalCount        atomic.Int64

	mutex      sync.Mutex
	roundTrips roundTripFilter
	probes     probeSchedule
	// siteRoundTrip is the part of a round trip that a slow machine adds, and that a lower limit would not remove.
	siteRoundTrip            windowedMinimum
	siteMedian               slidingMedian
	writeLatencies           []time.Duration
	linkRule, processingRule limitRule
	isolation                isolationRule
	retainedPermits          []*retainedPermit
}

// NewController returns a Controller that sets no limit until it measures a queue. It runs a goroutine only while in use.
func NewController(memoryBudget int64) *Controller {
	c := &Controller{
		Memory: NewBudget(memoryBudget, CauseMemory, "bytes of memory for requests"),
		Link:   newLimiter(CauseLink, "the link to the other site"), Processing: newLimiter(CauseProcessing, "the cluster's processors and disks"),
		roundTrips: roundTripFilter{returnDelays: map[ids.NodeID]windowedMinimum{}},
		linkRule:   limitRule{increment: linkIncrement}, processingRule: limitRule{increment: processingIncrement},
	}
	c.records, c.pushes = newLimiter(CauseLink, c.Link.resourceName), newLimiter(CauseLink, c.Link.resourceName)
	c.records.limit, c.pushes.limit = minRecordWindow, minPushWindow
	c.Pages, c.PageCalls, c.BulkRows = newFixedLimiter(maxPageCost), newFixedLimiter(maxPageCallCount), newFixedLimiter(1)
	c.Throttle.rule = newThrottleRule()
	for _, limiter := range append(c.listFixedLimiters(), c.Link, c.Processing, c.records, c.pushes) {
		limiter.onUse = c.startUpdates
	}
	c.Processing.minRefusalDemand = minProcessingLimit
	return c
}

// getRequestCost makes the minimum window wide for small requests, which then form large batches, and narrow during overload.
func (c *Controller) getRequestCost() int64 {
	if c.isOverloaded.Load() || c.Processing.hasSchedulingDelay.Load() {
		return overloadRequestCost
	}
	return RequestCost
}

// SetServesBothSites takes whether the clients of the peer site use this one. The minimum limit of Processing then
// includes that of a node of the peer site, so the cluster's sum of minimum limits stays the same.
func (c *Controller) SetServesBothSites(servesBothSites bool) {
	c.servesBothSites.Store(servesBothSites)
}

// State describes one resource in bytes. Limit is 0 while there is none.
type State struct{ Limit, Used, Queued int64 }

// GetStates returns the resources by the cause of their refusals.
func (c *Controller) GetStates() map[problem.Reason]State {
	used, capacity := c.Memory.GetUsage()
	return map[problem.Reason]State{CauseMemory: {Limit: capacity, Used: used}, CauseLink: c.Link.getState(), CauseProcessing: c.Processing.getState()}
}

// RunProbes provides the signal for Link until ctx ends. It probes an idle link too, which shows the base round trip.
func (c *Controller) RunProbes(ctx context.Context, startProbe StartProbe) {
	c.startProbe.Store(&startProbe)
	for clock.Sleep(ctx, idleProbeInterval) == nil {
		c.sendProbe(true)
	}
}

// RecordWriteLatency takes a successful write, without its waits for admission and for the client.
func (c *Controller) RecordWriteLatency(latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeLatencies = append(c.writeLatencies, latency)
}

func (c *Controller) recordRoundTrip(now time.Time, crossesLink bool, result ProbeResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if crossesLink {
		c.roundTrips.addSample(now, result)
	} else {
		c.siteRoundTrip.addSample(now, updateInterval/2, result.RoundTrip)
		c.siteMedian.addSample(result.RoundTrip)
	}
}

func (c *Controller) sendProbe(crossesLink bool) {
	if startProbe := c.startProbe.Load(); startProbe != nil {
		(*startProbe)(crossesLink, func(result ProbeResult) { c.recordProbeResult(time.Now(), crossesLink, result) })
	}
}

func (c *Controller) startUpdates() {
	if !c.isRunning.Load() && !c.isRunning.Swap(true) {
		go c.runUpdates()
	}
}

func (c *Controller) runUpdates() {
	defer c.isRunning.Store(false)
	ticker := time.NewTicker(updateInterval / probesPerInterval)
	defer ticker.Stop()
	for idleCount := 0; idleCount < idleIntervalCount; idleCount++ {
		for range probesPerInterval {
			c.sampleRoundTrips(time.Now())
			<-ticker.C
		}
		if c.updateLimits(time.Now()) {
			idleCount = 0
		}
	}
}

func (c *Controller) updateLimits(now time.Time) (isActive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isLinkActive := c.Link.endInterval(func(usage intervalUsage) int64 { return c.computeLinkLimitLocked(now, usage) })
	isLinkActive = c.updateWindowsLocked(now) || isLinkActive
	hasFixedWork := c.endFixedIntervals()
	c.Throttle.removeIdleTenants(now)
	defer c.Processing.refuseBacklog(now.Add(-maxBacklogAge))
	defer c.Link.refuseBacklog(now.Add(-maxLinkBacklogAge))
	return c.Processing.endInterval(c.computeProcessingLimitLocked) || isLinkActive || hasFixedWork
}

func (c *Controller) computeLinkLimitLocked(now time.Time, usage intervalUsage) int64 {
	c.roundTrips.expireMedian(now)
	target := c.roundTrips.base.getValue() + c.siteRoundTrip.getValue() + linkQueueTarget
	acknowledgementDelay := target + c.roundTrips.returnQueue.getValue()
	// The delay stays high until an old queue has drained. Meanwhile the limit must not fall below what fills the link.
	deliveredBytes := int64(max(usage.costPerSecond, float64(usage.getReleasedCost())/updateInterval.Seconds()) * acknowledgementDelay.Seconds())
	sample := delaySample{delay: c.roundTrips.takeIntervalMinimum(), target: target, minLimit: max(minLinkLimit, deliveredBytes)}
	// A short router queue, or TCP's own control, can keep the backlog in the sockets, where no probe sees it.
	if c.roundTrips.median.getValue() > c.roundTrips.base.getValue()+c.siteMedian.getValue()+busyLinkDelay {
		sample.maxLimit = int64(usage.costPerSecond*(acknowledgementDelay+socketQueueTarget).Seconds()) + socketQueueBytes
	}
	c.isLinkSaturated.Store(sample.delay > target || sample.maxLimit != 0)
	limit := c.linkRule.updateLimit(usage, sample)
	if limit != noLimit && usage.hasQueued && isCalibrating(now) {
		return pausedLimit
	}
	return limit
}

func (c *Controller) computeProcessingLimitLocked(usage intervalUsage) int64 {
	c.isOverloaded.Store(usage.isOverloaded)
	roundTrip := max(c.roundTrips.recent.getValue(), minRoundTrip)
	// The second value follows the onset of a machine's delay at once.
	currentRoundTrip := max(roundTrip, c.roundTrips.base.getValue()+c.siteRoundTrip.getValue())
	sample := delaySample{target: 2*currentRoundTrip + processingAllowance, minLimit: minProcessingLimit}
	if c.servesBothSites.Load() {
		sample.minLimit *= 2
	}
	if len(c.writeLatencies) >= minLatencyCount {
		slices.Sort(c.writeLatencies)
		sample.delay, c.writeLatencies = c.writeLatencies[len(c.writeLatencies)/2], c.writeLatencies[:0]
	}
	return c.applySchedulingDelayLocked(usage, c.processingRule.updateLimit(usage, c.isolation.adjustSample(usage, sample, roundTrip)))
}
