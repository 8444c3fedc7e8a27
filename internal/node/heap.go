package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugePageHeapSize covers the heap of a busy node.
const hugePageHeapSize = 512 << 20

// requestHugePages asks for transparent huge pages in the address range that the heap grows into next.
// It touches no memory, and changes nothing unless the system's setting is "madvise".
func requestHugePages() {
	_ = unix.Madvise(make([]byte, hugePageHeapSize), unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	runtime.GC()
}
