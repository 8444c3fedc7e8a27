package history

import "time"

// clockResolution is the smallest change of the wall clock's offset that is recorded.
const clockResolution = 10 * time.Millisecond

// ClockStep is a change of the wall clock against the monotonic clock, at some instant of its Interval.
// Gradual drift is recorded as a step whenever it adds up to clockResolution.
type ClockStep struct {
	Interval
	// Offset is the wall clock minus History.StartTime and the monotonic time, until the next step.
	Offset time.Duration
}

// clockTracker derives steps from readings of both clocks.
type clockTracker struct {
	steps                  []ClockStep
	lastSampleTime, offset time.Duration
}

// addSample takes a reading of both clocks. The readings must be in order of monotonicTime.
func (t *clockTracker) addSample(monotonicTime, wallTime time.Duration) {
	if offset := wallTime - monotonicTime; (offset - t.offset).Abs() >= clockResolution {
		t.steps, t.offset = append(t.steps, ClockStep{Interval{t.lastSampleTime, monotonicTime}, offset}), offset
	}
	t.lastSampleTime = monotonicTime
}

// clockSpan is the time in which the wall clock may have had offset. Neighboring spans overlap.
type clockSpan struct {
	Interval
	offset time.Duration
}

func (h *History) listClockSpans() []clockSpan {
	spans := []clockSpan{{Interval: Interval{0, Forever}}}
	for index, step := range h.ClockSteps {
		spans[index].End = step.End
		spans = append(spans, clockSpan{Interval{step.Start, Forever}, step.Offset})
	}
	return spans
}

// FindWallTime returns the first time from start on at which the wall clock may have shown wallTime or more.
func (h *History) FindWallTime(wallTime time.Time, start time.Duration) time.Duration {
	first := Forever
	for _, span := range h.listClockSpans() {
		if found := max(start, span.Start, wallTime.Sub(h.StartTime)-span.offset); found <= span.End {
			first = min(first, found)
		}
	}
	return first
}

// GetMinClockOffset returns the lowest offset that the wall clock may have had during interval.
func (h *History) GetMinClockOffset(interval Interval) time.Duration {
	lowest := Forever
	for _, span := range h.listClockSpans() {
		if span.Overlaps(interval) {
			lowest = min(lowest, span.offset)
		}
	}
	return lowest
}
