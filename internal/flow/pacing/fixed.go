package pacing

import "time"

const (
	// fixedFragmentTime is the part of the rate that one fragment takes.
	fixedFragmentTime = 2 * time.Millisecond
	// maxFixedBurst is the sending time that can be made up after a timer fires late.
	maxFixedBurst = 10 * time.Millisecond
	// maxFixedFlightTime bounds the bytes in flight, so that a link slower than the rate gets no unbounded queue.
	maxFixedFlightTime = 200 * time.Millisecond
)

// fixedRate is a Controller that sends at a constant rate whatever the delay.
type fixedRate struct {
	bytesPerSecond float64
	inFlightBytes  int
	nextSendTime   time.Duration
}

func (f *fixedRate) ReserveFragment(now time.Duration, remainingBytes int) (size int, delay time.Duration) {
	switch {
	case float64(f.inFlightBytes) > f.bytesPerSecond*maxFixedFlightTime.Seconds():
		return 0, 0
	case now < f.nextSendTime:
		return 0, f.nextSendTime - now
	}
	size = min(max(int(f.bytesPerSecond*fixedFragmentTime.Seconds()), minFragmentSize), MaxFragmentSize, remainingBytes)
	f.nextSendTime = max(f.nextSendTime, now-maxFixedBurst) + time.Duration(float64(size)/f.bytesPerSecond*float64(time.Second))
	f.inFlightBytes += size
	return size, 0
}

func (f *fixedRate) FinishFragment(_, _ time.Duration, size int, _ bool) { f.inFlightBytes -= size }
