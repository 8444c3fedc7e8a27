package linkproxy

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// NiceDifference is how many nice levels the proxy must run above the nodes, which gives its threads nine times the
// CPU share of theirs. At equal priority a loop is one thread among hundreds, and on saturated cores it delivers
// seconds late. See journal/starvation.md.
const NiceDifference = 10

// HasRaisedPriority reports whether the proxy's threads run at nice -NiceDifference, which needs CAP_SYS_NICE or
// RLIMIT_NICE. If not, the caller must lower the priority of the nodes.
var HasRaisedPriority = sync.OnceValue(func() bool {
	attributes, err := unix.SchedGetAttr(0, 0)
	return err == nil && attributes.Policy == unix.SCHED_NORMAL && attributes.Nice == 0 && setThreadScheduling(true) == nil
})

// setThreadScheduling also gives the calling thread a short time slice, with which it preempts others when it wakes.
// The time slice needs no privilege, and has no effect before Linux 6.12.
func setThreadScheduling(raisesPriority bool) error {
	const minTimeSlice = 100 * time.Microsecond
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return err
	}
	// The flag keeps the nodes, which are child processes, from inheriting the time slice and a negative nice value.
	attributes.Runtime, attributes.Flags = uint64(minTimeSlice), unix.SCHED_FLAG_RESET_ON_FORK
	if raisesPriority {
		attributes.Nice = -NiceDifference
	}
	return unix.SchedSetAttr(0, attributes, 0)
}
