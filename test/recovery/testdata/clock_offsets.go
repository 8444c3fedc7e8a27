// This file is added to package time of a test build. It lets a test shift the clocks that one process sees.

package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// ClockOffsets holds the nanoseconds that are added to the wall clock, the monotonic clock and CLOCK_BOOTTIME.
// It maps the file whose name is that of the executable with the suffix ".clocks", if there is one.
var ClockOffsets = mapClockOffsets()

func mapClockOffsets() *[3]atomic.Int64 {
	path := make([]byte, 4096)
	length, _ := syscall.Readlink("/proc/self/exe", path)
	descriptor, err := syscall.Open(string(path[:length])+".clocks", syscall.O_RDONLY, 0)
	if err != nil {
		return new([3]atomic.Int64)
	}
	memory, err := syscall.Mmap(descriptor, 0, 24, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*[3]atomic.Int64)(unsafe.Pointer(&memory[0]))
}

func readShiftedClocks() (sec int64, nsec int32, mono int64) {
	sec, nsec, mono = runtimeNow()
	wall := sec*1e9 + int64(nsec) + ClockOffsets[0].Load()
	return wall / 1e9, int32(wall % 1e9), mono + ClockOffsets[1].Load()
}

// AfterShifted is After on the shifted monotonic clock. The runtime's timers ignore the offsets.
func AfterShifted(duration Duration) <-chan struct{} {
	done, deadline := make(chan struct{}), Now().Add(duration)
	go func() {
		for Until(deadline) > 0 {
			Sleep(Until(deadline))
		}
		close(done)
	}()
	return done
}
