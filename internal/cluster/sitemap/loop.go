package sitemap

import (
	"context"
	"math"
	"time"

	"serafin.example/store/internal/base/syncutil"
)

const (
	// noTimeout is returned by a step that has nothing to do until the next wakeLoops.
	noTimeout     = time.Duration(math.MaxInt64)
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// retryDelayDivisor makes polling add at most a quarter to the duration of what it waits for.
	retryDelayDivisor = 4
)

// startTask runs task on a goroutine that Close waits for. It reports false after Close.
func (m *Manager) startTask(task func()) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lifetime.Err() != nil {
		return false
	}
	m.tasks.Go(task)
	return true
}

// startLoop repeats step after each wakeLoops, and after the timeout that step returns.
func (m *Manager) startLoop(step func(context.Context) time.Duration) {
	wake := m.newWakeChannel()
	m.startTask(func() {
		for isRunning := true; isRunning; {
			isRunning = waitForWake(m.lifetime, wake, step(m.lifetime))
		}
	})
}

func (m *Manager) newWakeChannel() <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wake := make(chan struct{}, 1)
	m.wakeChannels = append(m.wakeChannels, wake)
	return wake
}

// wakeLoops reports a change of the map, of liveness or of the site map's leader. It does not block.
func (m *Manager) wakeLoops() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastWakeTime = time.Now()
	for _, wake := range m.wakeChannels {
		syncutil.Notify(wake)
	}
}

// getRetryDelay grows with the time since the last change, so that work which is blocked costs little.
func (m *Manager) getRetryDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(max(time.Since(m.lastWakeTime)/retryDelayDivisor, minRetryDelay), maxRetryDelay)
}

// waitForWake waits for wake, which may be nil, or for timeout. It reports false if ctx has ended.
func waitForWake(ctx context.Context, wake <-chan struct{}, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-wake:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
