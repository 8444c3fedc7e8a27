package api

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/problem"
)

const (
	// maxSampledWriteLength excludes the writes whose latency depends on the client's bandwidth.
	maxSampledWriteLength = 64 << 10
	// maxCountedLatency keeps one long transfer or poll from dominating the window in which it ends.
	maxCountedLatency = 4 * time.Second
)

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
func (s *loadShedder) admitRequest(now time.Time, isCreate bool) error {
	if !s.isAtLimit(isCreate) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceWindowLocked(now)
	if !s.isAtLimit(isCreate) {
		return nil
	}
	s.window.refusalCount++
	return problem.Errorf(problem.Overloaded, "the cluster is overloaded, and this node has %d concurrent requests", s.requestCount.used.Load())
}

func (s *loadShedder) isAtLimit(isCreate bool) bool {
	limit := s.limit.Load()
	if !isCreate {
		limit = limit * 100 / createSharePercent
	}
	return limit != 0 && s.requestCount.used.Load() >= limit
}

// recordCompletion counts an admitted request. isSampled marks a successful small write.
func (s *loadShedder) recordCompletion(startTime, now time.Time, isSampled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceWindowLocked(now)
	latency := now.Sub(startTime)
	s.window.totalLatency += min(latency, maxCountedLatency)
	if isSampled {
		s.window.writeCount++
		s.window.writeLatency += min(latency, maxCountedLatency)
		if latency <= slowWriteLatency {
			s.window.fastWriteCount++
		}
	}
}

func (s *loadShedder) advanceWindowLocked(now time.Time) {
	if s.window.duration = now.Sub(s.windowStart); !s.window.isComplete() {
		return
	}
	s.window.inFlightCount = s.requestCount.used.Load()
	s.controller.updateLimit(s.window)
	s.limit.Store(s.controller.limit)
	s.window, s.windowStart = windowStatistics{}, now
}

// runAdmitted runs handle for a tenant's request, unless admission refuses it.
func (c *call) runAdmitted(handle func(*call) error) error {
	isCreate := c.request.Method == http.MethodPost && (c.route.pattern == envelopesPattern || c.route.pattern == bulkSendsPattern)
	if err := c.admission.shedder.admitRequest(c.startTime, isCreate); err != nil {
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
