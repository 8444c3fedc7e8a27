package blob

import (
	"sync"
	"time"
)

// A lookup is late after lateLookupFactor times the median, or after maxLookupDelay. With a fixed delay, an
// overloaded site would ask all nodes of each file's list, and so double its lookups.
const (
	lateLookupFactor = 4
	maxLookupDelay   = 250 * time.Millisecond
)

// lookupLatency follows the lookups that wait for no file. The zero value is ready for use.
type lookupLatency struct {
	mutex  sync.Mutex
	median medianEstimate
}

func (l *lookupLatency) addSample(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.median.addSample(latency)
}

func (l *lookupLatency) isLate(elapsed time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return elapsed >= min(lateLookupFactor*l.median.latency, maxLookupDelay) || elapsed >= 0 && l.median.sampleCount < warmUpSampleCount
}
