package coordinator

import (
	"sync/atomic"
	"time"
)

// spaceCheckInterval saves a system call per request.
const spaceCheckInterval = 20 * time.Millisecond

// spaceGuard refuses new steps while this node's disk is full. A failed write of the records stops a
// node, and the disks of a site fill at the same rate, so all replicas would otherwise stop together.
// Only the node that receives a request refuses it: one full disk must not block the shards that it leads.
type spaceGuard struct {
	lastCheck atomic.Pointer[spaceCheck]
}

type spaceCheck struct {
	checkTime time.Time
	isFull    bool
}

func (g *spaceGuard) isDiskFull(checkFreeSpace func() error) bool {
	check := g.lastCheck.Load()
	if check == nil || time.Since(check.checkTime) >= spaceCheckInterval {
		check = &spaceCheck{time.Now(), checkFreeSpace() != nil}
		g.lastCheck.Store(check)
	}
	return check.isFull
}
