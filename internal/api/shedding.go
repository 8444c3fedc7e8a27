package api

import (
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/problem"
)

// maxSampledWriteLength excludes the writes whose latency depends on the client's bandwidth.
const maxSampledWriteLength = 64 << 10

// loadShedder collects the windows for a sheddingController and enforces its limit. It has no timer:
// the first completion or refusal after the end of a window closes it.
type loadShedder struct {
	requestCount *budget
	// limit is a copy of controller.limit.
	limit atomic.Int64

	mutex       sync.Mutex
	controller  sheddingController
	window      windowStatistics
	windowStart time.Time
}

// admitRequest returns an error with code Overloaded if the requests in flight have reached the limit.
func (s *loadShedder) admitRequest(now time.Time) error {
	if !s.isAtLimit() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceWindowLocked(now)
	if !s.isAtLimit() {
		return nil
	}
	s.window.refusalCount++
	return problem.Errorf(problem.Overloaded, "the cluster is overloaded, so this node admits only %d concurrent requests", s.controller.limit)
}

func (s *loadShedder) isAtLimit() bool {
	limit := s.limit.Load()
	return limit != 0 && s.requestCount.used.Load() >= limit
}

// recordCompletion counts an admitted request. Only if isSampled does its latency count.
func (s *loadShedder) recordCompletion(startTime, now time.Time, isSampled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceWindowLocked(now)
	s.window.completionCount++
	if isSampled {
		s.window.writeCount++
		if now.Sub(startTime) <= slowWriteLatency {
			s.window.fastWriteCount++
		}
	}
}

func (s *loadShedder) advanceWindowLocked(now time.Time) {
	if s.window.duration = now.Sub(s.windowStart); s.window.duration < sheddingWindow {
		return
	}
	s.window.inFlightCount = s.requestCount.used.Load()
	s.controller.updateLimit(s.window)
	s.limit.Store(s.controller.limit)
	s.window, s.windowStart = windowStatistics{}, now
}

// runAdmitted runs handle for a tenant's request, unless admission refuses it.
func (c *call) runAdmitted(handle func(*call) error) error {
	if err := c.admission.shedder.admitRequest(c.startTime); err != nil {
		return err
	}
	if err := c.reservations.reserveAmount(&c.admission.requestCount, 1); err != nil {
		return err
	}
	err := handle(c)
	isSmall := c.request.ContentLength >= 0 && c.request.ContentLength <= maxSampledWriteLength
	c.admission.shedder.recordCompletion(c.startTime, time.Now(), c.hasCommittedStep && isSmall)
	return err
}
