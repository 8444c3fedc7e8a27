package health

import (
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
)

// verdictTable publishes the degraded nodes of both sites.
type verdictTable struct {
	// reasons is replaced, never modified.
	reasons atomic.Pointer[map[ids.NodeID]Reason]

	mutex       sync.Mutex
	subscribers []func()
}

func (t *verdictTable) getReasons() map[ids.NodeID]Reason {
	if reasons := t.reasons.Load(); reasons != nil {
		return *reasons
	}
	return nil
}

func (t *verdictTable) getReason(node ids.NodeID) Reason { return t.getReasons()[node] }

func (t *verdictTable) subscribe(onChange func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscribers = append(t.subscribers, onChange)
}

func (t *verdictTable) replaceReasons(reasons map[ids.NodeID]Reason) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.getReasons()
	if maps.Equal(previous, reasons) {
		return
	}
	t.reasons.Store(&reasons)
	for node, reason := range reasons {
		if previous[node] == "" {
			slog.Warn("node is degraded", "node", node, "reason", reason)
		}
	}
	for node := range previous {
		if reasons[node] == "" {
			slog.Info("node is no longer degraded", "node", node)
		}
	}
	for _, onChange := range t.subscribers {
		onChange()
	}
}
