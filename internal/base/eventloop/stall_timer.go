package eventloop

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stallCheckDelay bounds a stall during which no other goroutine schedules a job.
const stallCheckDelay = 20 * time.Millisecond

// stallTimer expires only if it is not postponed. It is a timerfd, because a postponed time.Timer still
// wakes a thread at its earlier expiry time.
type stallTimer struct {
	descriptor int
	// startTime is the clock.ReadClock at which the timer was last set.
	startTime atomic.Int64
}

// newStallTimer panics if the process has no descriptor left.
func newStallTimer(onExpiry func()) *stallTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		panic(fmt.Errorf("create the event loop's timerfd: %w", err))
	}
	raw, _ := os.NewFile(uintptr(descriptor), "timerfd").SyscallConn() // It fails only for a nil file.
	timer := &stallTimer{descriptor: descriptor}
	timer.markExpired()
	go func() {
		var expiryCount uint64
		// File.Read would wake the runtime's monitor thread.
		err := raw.Read(func(descriptor uintptr) (isDone bool) {
			if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount)); errno == 0 {
				timer.markExpired()
				onExpiry()
			}
			return false
		})
		panic(fmt.Errorf("wait for the event loop's timerfd: %w", err))
	}()
	return timer
}

// markExpired makes the next postponeExpiry set the timer, even with an outdated value of now.
func (t *stallTimer) markExpired() { t.startTime.Store(int64(-stallCheckDelay)) }

// postponeExpiry makes the timer expire between half of stallCheckDelay and all of it after now.
func (t *stallTimer) postponeExpiry(now time.Duration) {
	if now-time.Duration(t.startTime.Load()) > stallCheckDelay/2 {
		t.restartTimer(now)
	}
}

func (t *stallTimer) restartTimer(now time.Duration) {
	t.startTime.Store(int64(now))
	t.setDelay(stallCheckDelay)
}

// stopTimer saves the wakeup at the expiry. Only the owner of the loop may call it, between two passes.
func (t *stallTimer) stopTimer() {
	t.setDelay(0)
	t.markExpired()
}

func (t *stallTimer) setDelay(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // The arguments are valid.
}
