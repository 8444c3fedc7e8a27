package shard

import "time"

const (
	// targetRecordDelay is the queueing delay, on the link and at the peer, that a record backlog may cause.
	targetRecordDelay = 12 * time.Millisecond
	minBacklogWindow  = 4 << 10
)

// backlogWindow sizes the shipments in flight while a detached shard sends its backlog. Once per round
// trip it scales the window by the ratio of the target round trip to the fastest one that it measured.
type backlogWindow struct {
	size int
	// baseRoundTrip is the fastest round trip ever seen, and periodRoundTrip the fastest in this period.
	baseRoundTrip, periodRoundTrip time.Duration
	periodStart                    time.Time
	// liveBytes counts the records appended in this period, and previousLiveBytes those in the last one.
	liveBytes, previousLiveBytes int
}

func newBacklogWindow() backlogWindow { return backlogWindow{size: 4 * minBacklogWindow} }

func (w *backlogWindow) addLiveBytes(count int) { w.liveBytes += count }

// getSize includes twice the live traffic, so the backlog shrinks whatever the delay is.
func (w *backlogWindow) getSize() int { return w.size + 2*w.previousLiveBytes }

func (w *backlogWindow) observeReply(now time.Time, roundTrip time.Duration) {
	if w.baseRoundTrip == 0 || roundTrip < w.baseRoundTrip {
		w.baseRoundTrip = max(roundTrip, time.Microsecond)
	}
	if w.periodRoundTrip == 0 || roundTrip < w.periodRoundTrip {
		w.periodRoundTrip = max(roundTrip, time.Microsecond)
	}
	elapsed := now.Sub(w.periodStart)
	if elapsed < w.periodRoundTrip {
		return
	}
	ratio := float64(w.baseRoundTrip+targetRecordDelay) / float64(w.periodRoundTrip)
	w.size = min(max(int(float64(w.size)*min(max(ratio, 0.5), 1.25)), minBacklogWindow), maxShippedSize)
	w.previousLiveBytes = int(float64(w.liveBytes) * w.periodRoundTrip.Seconds() / elapsed.Seconds())
	w.periodStart, w.periodRoundTrip, w.liveBytes = now, 0, 0
}
