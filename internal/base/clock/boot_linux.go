package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBootClock bypasses the scheduler, unlike unix.ClockGettime, which can wake the runtime's monitor thread.
func readBootClock() time.Duration {
	var now unix.Timespec
	_, _ = unix.RawSyscallNoError(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
