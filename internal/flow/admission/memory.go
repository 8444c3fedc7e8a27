package admission

import (
	"math"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// MaxMemoryBudget applies from 4 GiB of memory.
const MaxMemoryBudget = 1 << 30

// getHeapLimit returns GOMEMLIMIT if that is set.
var getHeapLimit = sync.OnceValue(func() int64 {
	if configured := debug.SetMemoryLimit(-1); configured != math.MaxInt64 {
		return configured
	}
	return computeHeapLimit(readAvailableMemory())
})

// LimitHeap keeps the garbage collector's headroom within the available memory.
func LimitHeap() { debug.SetMemoryLimit(getHeapLimit()) }

// GetMemoryBudget returns the bytes that the buffers of all requests and transfers may take.
func GetMemoryBudget() int64 { return computeMemoryBudget(getHeapLimit()) }

// readAvailableMemory returns the lower of the cgroup's limit and the machine's memory.
func readAvailableMemory() int64 {
	available := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limit, err := readLimit(); err == nil && limit > 0 {
			available = min(available, limit)
		}
	}
	return int64(available)
}

// computeHeapLimit leaves a third for the database's own allocations, socket buffers and dirty pages.
func computeHeapLimit(availableBytes int64) int64 { return availableBytes / 3 * 2 }

// computeMemoryBudget leaves the rest of heapLimit for caches, stacks and garbage.
func computeMemoryBudget(heapLimit int64) int64 { return min(heapLimit/8*3, MaxMemoryBudget) }
