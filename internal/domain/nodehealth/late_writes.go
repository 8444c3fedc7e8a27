package nodehealth

import (
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// A write inside the site is late above minLateLatency and lateMedianFactor times the median of all nodes.
	minLateLatency   = 100 * time.Millisecond
	lateMedianFactor = 3
	// lateWriteLifetime is the time for which a late write counts if no further one ends.
	lateWriteLifetime = time.Second
	// siteMedianDivisor sets the step by which each write moves the estimate of the median.
	siteMedianDivisor = 256
)

// lateWriteTable holds the nodes of this site whose last write was late. A write succeeds without its slowest
// replica, so nothing else limits that replica's queue. See journal/background-back-pressure.md.
type lateWriteTable struct {
	mutex         sync.Mutex
	medianLatency time.Duration
	writes        map[ids.NodeID]lateWrite
}

type lateWrite struct {
	endTime time.Time
	latency time.Duration
}

func (t *lateWriteTable) recordWrite(now time.Time, node ids.NodeID, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.writes == nil {
		t.writes, t.medianLatency = map[ids.NodeID]lateWrite{}, latency
	}
	step := t.medianLatency/siteMedianDivisor + 1
	t.medianLatency += min(max(latency-t.medianLatency, -step), step)
	if latency > max(minLateLatency, lateMedianFactor*t.medianLatency) {
		t.writes[node] = lateWrite{now, latency}
	} else {
		delete(t.writes, node)
	}
}

func (t *lateWriteTable) getLatency(now time.Time, node ids.NodeID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if write, isFound := t.writes[node]; isFound && now.Sub(write.endTime) < lateWriteLifetime {
		return write.latency
	}
	return 0
}

func (t *lateWriteTable) listNodes(now time.Time) (nodes []ids.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for node, write := range t.writes {
		if now.Sub(write.endTime) < lateWriteLifetime {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListNodesWithLateWrites returns the nodes for which GetLateWriteLatency is above 0, in no order.
func (h *NodeHealth) ListNodesWithLateWrites() []ids.NodeID {
	return h.lateWrites.listNodes(time.Now())
}

// RecordSiteWrite takes the latency of a write that node, of this site, answered at endTime.
func (h *NodeHealth) RecordSiteWrite(endTime time.Time, node ids.NodeID, latency time.Duration) {
	h.lateWrites.recordWrite(endTime, node, latency)
}

// GetLateWriteLatency returns the latency of the last write to node, of this site, or 0 unless it was late and recent.
func (h *NodeHealth) GetLateWriteLatency(node ids.NodeID) time.Duration {
	return h.lateWrites.getLatency(time.Now(), node)
}
