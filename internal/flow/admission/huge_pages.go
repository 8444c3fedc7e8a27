package admission

import (
	"log/slog"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// maxHugeHeapSize bounds the resident memory that huge pages can add.
	maxHugeHeapSize = 256 << 20
	// hugeRangeSize is small because the runtime clears a whole allocation if any of its pages was used before.
	hugeRangeSize = 8 << 20
)

// RequestHugePages asks the kernel for transparent huge pages at the heap's lowest free addresses, which the runtime
// fills first. Call it at the start of a process. See journal/huge-pages.md.
func RequestHugePages() {
	ranges := make([][]byte, min(maxHugeHeapSize, getHeapLimit()/8)/hugeRangeSize)
	for index := range ranges {
		ranges[index] = make([]byte, hugeRangeSize)
	}
	for _, heapRange := range ranges {
		if err := unix.Madvise(heapRange, unix.MADV_HUGEPAGE); err != nil {
			slog.Debug("the kernel has no transparent huge pages", "error", err)
			break
		}
	}
	debug.FreeOSMemory()
}
