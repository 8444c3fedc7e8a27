package nodehealth

import (
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

// A node of the peer site is late for latenessFactor times the lateness of a file that was sent to it, and at most for
// lateWriteLifetime. So a short delay moves few files to other partners. See journal/hedges.md.
const latenessFactor = 4

// latePartnerTable holds the time until which each node of the peer site is late.
type latePartnerTable struct {
	mutex    sync.Mutex
	endTimes map[ids.NodeID]time.Time
}

// RecordLatePartner takes the time by which a file that was sent to node, of the peer site, is late.
func (h *NodeHealth) RecordLatePartner(node ids.NodeID, lateness time.Duration) {
	t, endTime := &h.latePartners, time.Now().Add(min(latenessFactor*lateness, lateWriteLifetime))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endTimes == nil {
		t.endTimes = map[ids.NodeID]time.Time{}
	}
	if endTime.After(t.endTimes[node]) {
		t.endTimes[node] = endTime
	}
}

// IsLatePartner reports whether new files should prefer another node of the peer site.
func (h *NodeHealth) IsLatePartner(node ids.NodeID) bool {
	t := &h.latePartners
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.endTimes[node])
}
