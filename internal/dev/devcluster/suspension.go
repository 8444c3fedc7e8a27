package devcluster

import (
	"context"
	"sync"
	"syscall"
	"time"

	"serafin.example/store/internal/base/clock"
)

// dutyCycle lets a process run for a share of each period.
type dutyCycle struct {
	share  float64
	period time.Duration
}

// suspensionReason is a bit set. A process runs only while it has no reason to be suspended.
type suspensionReason uint8

const (
	reasonPause suspensionReason = 1 << iota
	reasonThrottle
	reasonSocketChange
)

// suspension is the state of SIGSTOP and SIGCONT of a process.
type suspension struct {
	mutex   sync.Mutex
	reasons suspensionReason
	// stopThrottle is nil without a CPU share. Cluster.mutex guards it.
	stopThrottle func()
}

// setSuspended adds or removes a reason, and does not wait for the process.
func (p *process) setSuspended(reason suspensionReason, isSuspended bool) {
	p.suspension.mutex.Lock()
	defer p.suspension.mutex.Unlock()
	if p.suspension.reasons &^= reason; isSuspended {
		p.suspension.reasons |= reason
	}
	signal := syscall.SIGCONT
	if p.suspension.reasons != 0 {
		signal = syscall.SIGSTOP
	}
	_ = p.command.Process.Signal(signal) // Fails only if the process has exited.
}

// suspendForSocketChange returns once all threads have stopped.
func (p *process) suspendForSocketChange() error {
	p.setSuspended(reasonSocketChange, true)
	ctx, cancel := context.WithTimeout(context.Background(), pauseTimeout)
	defer cancel()
	return waitUntil(ctx, time.Millisecond, p.isStopped)
}

// setDutyCycle requires Cluster.mutex.
func (p *process) setDutyCycle(cycle dutyCycle) {
	if p.suspension.stopThrottle != nil {
		p.suspension.stopThrottle()
		p.suspension.stopThrottle = nil
	}
	if cycle.share == fullCPUShare {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var throttle sync.WaitGroup
	p.suspension.stopThrottle = func() {
		cancel()
		throttle.Wait()
	}
	runTime := time.Duration(cycle.share * float64(cycle.period))
	throttle.Go(func() {
		for clock.Sleep(ctx, runTime) == nil {
			p.setSuspended(reasonThrottle, true)
			_ = clock.Sleep(ctx, cycle.period-runTime) // The next Sleep also returns the error.
			p.setSuspended(reasonThrottle, false)
		}
	})
}

// setPaused pauses or resumes the running members without waiting in between.
func setPaused(members []*member, isPaused bool) {
	for _, m := range members {
		if m.process != nil {
			m.process.setSuspended(reasonPause, isPaused)
		}
	}
}
