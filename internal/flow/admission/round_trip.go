package admission

import (
	"cmp"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// Every calibrationPeriod of the wall clock, all nodes lower their link limit for calibrationDuration. That
	// empties the router's queue, which would otherwise become part of the base round trip.
	calibrationPeriod   = 10 * time.Second
	calibrationDuration = 2 * updateInterval
	recentPeriod        = time.Second
	// medianLifetime without an answered probe means that the link is cut, so its former queue delays nothing.
	medianLifetime = 2 * time.Second
)

func isCalibrating(now time.Time) bool {
	return now.Sub(now.Truncate(calibrationPeriod)) < calibrationDuration
}

// windowedMinimum is the lowest sample of the latest two periods that had one.
type windowedMinimum struct {
	periodStart       time.Time
	current, previous time.Duration
}

func (m *windowedMinimum) addSample(now time.Time, period, sample time.Duration) {
	if start := now.Truncate(period); !start.Equal(m.periodStart) {
		*m = windowedMinimum{start, sample, cmp.Or(m.current, sample)}
	}
	m.current = min(m.current, sample)
}

func (m *windowedMinimum) getValue() time.Duration { return min(m.current, m.previous) }

// slidingMedian covers the probes of about a second.
type slidingMedian struct {
	samples   [40]time.Duration
	nextIndex int
}

func (m *slidingMedian) addSample(sample time.Duration) {
	m.samples[m.nextIndex], m.nextIndex = sample, (m.nextIndex+1)%len(m.samples)
}

func (m *slidingMedian) getValue() time.Duration {
	sorted := m.samples
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// ProbeResult describes one answered probe.
type ProbeResult struct {
	Node ids.NodeID
	// ReturnDelay is the reply's delay plus an offset that is constant while Node runs, or 0 if it is unknown.
	RoundTrip, ReturnDelay time.Duration
}

// roundTripFilter takes the round trips of probes to the peer site. Minima ignore lost packets and one slow peer.
type roundTripFilter struct {
	base, recent windowedMinimum
	returnDelays map[ids.NodeID]windowedMinimum
	returnQueue  slidingMedian
	// intervalMinimum and median exclude the queue of the other direction. intervalMinimum is 0 without a sample.
	intervalMinimum time.Duration
	median          slidingMedian
	lastSampleTime  time.Time
}

func (f *roundTripFilter) addSample(now time.Time, result ProbeResult) {
	f.base.addSample(now, calibrationPeriod, result.RoundTrip)
	f.recent.addSample(now, recentPeriod, result.RoundTrip)
	returnQueue := min(f.measureReturnQueue(now, result), result.RoundTrip-f.base.getValue())
	roundTrip := result.RoundTrip - returnQueue
	f.returnQueue.addSample(returnQueue)
	f.median.addSample(roundTrip)
	f.lastSampleTime = now
	f.intervalMinimum = min(cmp.Or(f.intervalMinimum, roundTrip), roundTrip)
}

func (f *roundTripFilter) expireMedian(now time.Time) {
	if now.Sub(f.lastSampleTime) >= medianLifetime {
		f.median = slidingMedian{}
	}
}

func (f *roundTripFilter) measureReturnQueue(now time.Time, result ProbeResult) time.Duration {
	minimum := f.returnDelays[result.Node]
	if result.ReturnDelay-minimum.getValue() > result.RoundTrip {
		// The node has restarted with another offset.
		minimum = windowedMinimum{}
	}
	minimum.addSample(now, calibrationPeriod, result.ReturnDelay)
	f.returnDelays[result.Node] = minimum
	return result.ReturnDelay - minimum.getValue()
}

func (f *roundTripFilter) takeIntervalMinimum() (roundTrip time.Duration) {
	roundTrip, f.intervalMinimum = f.intervalMinimum, 0
	return roundTrip
}
