package blob

import (
	"sync"
	"time"
)

const (
	// hedgedPercent is the share of the transferred bytes that may be sent again because a request is late.
	hedgedPercent  = 3
	maxHedgeCredit = 4 << 20
	// requestOverheadBytes is what a request costs besides its bytes.
	requestOverheadBytes = 32 << 10
	// A request is late after lateFactor times the median latency.
	lateFactor = 3
	// medianStepDivisor sets the step by which each request moves the estimate of the median.
	medianStepDivisor = 32
)

// hedger decides when a late request gets a further destination. Under overload all requests are late,
// so only completed requests earn the credit for that.
type hedger struct {
	mutex         sync.Mutex
	medianLatency time.Duration
	creditBytes   int64
}

func (h *hedger) recordCompletion(size int64, latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.creditBytes = min(h.creditBytes+(size+requestOverheadBytes)*hedgedPercent/100, maxHedgeCredit)
	switch step := h.medianLatency / medianStepDivisor; {
	case step == 0:
		h.medianLatency = latency
	case latency > h.medianLatency:
		h.medianLatency += step
	default:
		h.medianLatency -= step
	}
}

// tryHedge spends credit if a request that has waited for elapsed is late.
func (h *hedger) tryHedge(size int64, elapsed time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isHedged := elapsed > lateFactor*h.medianLatency && h.creditBytes >= size+requestOverheadBytes
	if isHedged {
		h.creditBytes -= size + requestOverheadBytes
	}
	return isHedged
}
