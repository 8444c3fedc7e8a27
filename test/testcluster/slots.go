package testcluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	coresPerCluster = 2
	minSlotCount    = 2
	// slotPoolVariable passes the name of clusterSlots to the child processes of package knownbug.
	slotPoolVariable = "SERAFIN_TEST_SLOT_POOL"
)

// clusterSlots limits the clusters that run at once. The test binaries of one go command share it.
var clusterSlots = slotPool{
	name:      cmp.Or(os.Getenv(slotPoolVariable), fmt.Sprint("serafin-test-", os.Getppid())),
	slotCount: max(minSlotCount, runtime.NumCPU()/coresPerCluster),
}

// reservingTests is the set of tests that hold slots.
var reservingTests sync.Map

// ReserveSlots waits until the cores suffice for count further clusters, at most 2, and keeps the reservation until
// the test ends. Only a test's first call has an effect, so it never waits while it holds a slot. Start calls it with 1.
func ReserveSlots(t testing.TB, count int) {
	t.Helper()
	require.LessOrEqual(t, count, minSlotCount)
	if _, hasReserved := reservingTests.LoadOrStore(t, nil); hasReserved {
		return
	}
	release, err := clusterSlots.acquireSlots(count)
	require.NoError(t, err)
	t.Cleanup(func() {
		release()
		reservingTests.Delete(t)
	})
}

// slotPool is a semaphore between processes. Each lock is an abstract Unix socket address, which leaves no file and
// is released when its process exits.
type slotPool struct {
	name      string
	slotCount int
}

// acquireSlots admits one waiter at a time, so that two waiters never each hold a part of what they need.
func (p slotPool) acquireSlots(count int) (release func(), err error) {
	releaseQueue, err := acquireLocks(p.name+"-queue", 1, 1)
	if err != nil {
		return nil, err
	}
	defer releaseQueue()
	return acquireLocks(p.name+"-slot", p.slotCount, count)
}

// acquireLocks polls until it holds count of the lockCount locks that start with prefix.
func acquireLocks(prefix string, lockCount, count int) (release func(), err error) {
	var locks []net.Listener
	release = func() {
		for _, lock := range locks {
			_ = lock.Close()
		}
	}
	for attempt := 0; len(locks) < count; attempt++ {
		if attempt > 0 && attempt%lockCount == 0 {
			time.Sleep(pollInterval)
		}
		switch lock, err := net.Listen("unix", fmt.Sprintf("@%s-%d", prefix, attempt%lockCount)); {
		case err == nil:
			locks = append(locks, lock)
		case !errors.Is(err, syscall.EADDRINUSE):
			release()
			return nil, err
		}
	}
	return release, nil
}
