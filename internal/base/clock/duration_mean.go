package clock

import (
	"sync"
	"time"
)

// DurationMean averages the durations between two readings. It is safe for concurrent use.
type DurationMean struct {
	mutex sync.Mutex
	sum   time.Duration
	count int64
}

// AddDuration adds one sample.
func (m *DurationMean) AddDuration(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sum, m.count = m.sum+duration, m.count+1
}

// TakeMean returns the mean of the samples since its last call, or 0 if there are none.
func (m *DurationMean) TakeMean() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mean := m.sum / time.Duration(max(m.count, 1))
	m.sum, m.count = 0, 0
	return mean
}
