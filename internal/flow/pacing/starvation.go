package pacing

import (
	"sync"
	"time"
)

const (
	// Live writes starve if minStarvedCount and over starvedPercent of those in starvationInterval take starvedLatency or longer.
	starvedLatency     = 250 * time.Millisecond
	starvedPercent     = 20
	minStarvedCount    = 2
	starvationInterval = 500 * time.Millisecond
	// starvationLifetime bridges the intervals in which few writes end.
	starvationLifetime = time.Second
	// A starvation that outlasts yieldDuration has another cause than the backlog, and doubles the latency that counts.
	yieldDuration = 10 * time.Second
	// starvedBytesPerSecond is the backlog's rate while it yields.
	starvedBytesPerSecond = 64 << 10
)

// StarvationDetector tells from the writes inside a site that its own network is saturated. The other limits of a backlog miss
// that: a Pacer's fragments pass a fair queue quickly, a Throttle's floor grows with the cores, and a node that has started
// with a backlog has no baseline from before it. The zero value is ready for use, and it is safe for concurrent use.
type StarvationDetector struct {
	mutex                    sync.Mutex
	intervalStartTime        time.Time
	writeCount, starvedCount int
	// The current or last starvation lasts from startTime until endTime, with pauses below yieldDuration.
	startTime, endTime time.Time
	doublingCount      int
	doublingTime       time.Time
}

// RecordLiveWrite takes the latency of a file write inside the site for which a request waited.
func (d *StarvationDetector) RecordLiveWrite(now time.Time, latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.intervalStartTime) >= starvationInterval {
		d.intervalStartTime, d.writeCount, d.starvedCount = now, 0, 0
	}
	if now.Sub(d.doublingTime) >= time.Minute {
		d.doublingCount = 0
	}
	if d.writeCount++; latency < starvedLatency<<d.doublingCount {
		return
	}
	if d.starvedCount++; d.starvedCount < minStarvedCount || 100*d.starvedCount <= starvedPercent*d.writeCount {
		return
	}
	if now.Sub(d.endTime) >= yieldDuration {
		d.startTime = now
	} else if now.Sub(d.startTime) >= yieldDuration {
		d.startTime, d.doublingTime = now, now
		d.doublingCount++
	}
	d.endTime = now.Add(starvationLifetime)
}

// IsStarved reports whether live writes are being starved.
func (d *StarvationDetector) IsStarved(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return now.Before(d.endTime)
}

// LimitController returns a Controller that is inner, but takes at most starvedBytesPerSecond while live writes are starved.
func (d *StarvationDetector) LimitController(inner Controller) Controller {
	return &yieldingController{Controller: inner, detector: d}
}

type yieldingController struct {
	Controller
	detector     *StarvationDetector
	nextSendTime time.Duration
}

// ReserveFragment implements Controller.
func (c *yieldingController) ReserveFragment(now time.Duration, remainingBytes int) (size int, delay time.Duration) {
	if !c.detector.IsStarved(time.Now()) {
		return c.Controller.ReserveFragment(now, remainingBytes)
	}
	if now < c.nextSendTime {
		return 0, min(c.nextSendTime-now, starvationInterval)
	}
	size, delay = c.Controller.ReserveFragment(now, remainingBytes)
	c.nextSendTime = now + time.Duration(size)*time.Second/starvedBytesPerSecond
	return size, delay
}
