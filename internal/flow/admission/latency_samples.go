package admission

import (
	"slices"
	"time"
)

const minLatencyCount = 5

// latencySamples collects the latencies of writes until they suffice for a percentile.
type latencySamples struct {
	samples      []time.Duration
	hasNewSample bool
	lastResult   time.Duration
}

func (s *latencySamples) addSample(latency time.Duration) {
	s.samples, s.hasNewSample = append(s.samples, latency), true
}

// takePercentile returns 0 below minLatencyCount samples. A small window yields few samples
// without being stalled, so with mayRepeat one new sample repeats the last result.
func (s *latencySamples) takePercentile(percent int, mayRepeat bool) time.Duration {
	isRepeated := mayRepeat && s.hasNewSample
	s.hasNewSample = false
	if len(s.samples) >= minLatencyCount {
		slices.Sort(s.samples)
		s.lastResult, s.samples = s.samples[len(s.samples)*percent/100], s.samples[:0]
	} else if !isRepeated {
		return 0
	}
	return s.lastResult
}
