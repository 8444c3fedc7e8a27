package eventloop

import (
	"sync/atomic"
	"time"
)

// The work limit is the run time above which a job's next run gets its own goroutine, and the length of
// a pass after which the queued jobs run in parallel. A loop with spare time clears a burst sooner than
// other threads wake up, so it has the higher limit.
var (
	lightWorkLimit = 2 * time.Millisecond
	heavyWorkLimit = tune("HEAVY", 500) * time.Microsecond
	// heavyUtilization is the run time of all jobs, as a share of the elapsed time, above which the load is heavy.
	heavyUtilization = float64(tune("UTIL", 90)) / 100
)

// smoothingTime is the time constant of the utilization's moving average.
const smoothingTime = 50 * time.Millisecond

// loadMeter decides how much work stays on the loop.
type loadMeter struct {
	periodWork atomic.Int64
	isHeavy    atomic.Bool
	// utilization belongs to the loop's goroutine.
	utilization float64
}

func (m *loadMeter) addWork(duration time.Duration) { m.periodWork.Add(int64(duration)) }

// finishPeriod takes the time since its previous call.
func (m *loadMeter) finishPeriod(period time.Duration) {
	weight := min(float64(period)/float64(smoothingTime), 1)
	m.utilization += weight * (float64(m.periodWork.Swap(0))/float64(period) - m.utilization)
	m.isHeavy.Store(m.utilization > heavyUtilization)
}

func (m *loadMeter) getWorkLimit() time.Duration {
	if m.isHeavy.Load() {
		return heavyWorkLimit
	}
	return lightWorkLimit
}
