package rollback

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
)

// A disk that returns after its node has registered another gets a new store id, and its replicas go to the
// quarantine. The observers still have the counters of the replaced store id, which show whether those replicas are old.

// newReplacedHistory returns the Replaced field of the history that follows h, which may be nil, under a new store id.
func (h *History) newReplacedHistory() *History {
	if !slices.ContainsFunc(h.GetAncestors(), func(end *RunEnd) bool { return end.Counter > 0 }) {
		return h.GetReplaced()
	}
	replaced := proto.CloneOf(h)
	// Writes to another disk belong to other replicas.
	replaced.Replaced, replaced.IsBehind = nil, h.IsOldCopy || len(h.Ancestors) >= maxAncestorCount
	return replaced
}

// compareReplacedDisk records a conviction of the replaced disk.
func (h *History) compareReplacedDisk(answer *Answer) (hasChanged bool) {
	if h.Replaced == nil || h.Replaced.IsBehind {
		return false
	}
	h.Replaced.IsBehind = slices.ContainsFunc(answer.ReplacedObservations, h.Replaced.lacksWrites)
	return h.Replaced.IsBehind
}

// decideReplacedVerdict is decideVerdict for history.Replaced.
func decideReplacedVerdict(history *History, site ids.Site, observerReports iter.Seq2[ids.NodeID, observerReport]) Verdict {
	verdict, _ := decideVerdict(history.Replaced, site, func(yield func(ids.NodeID, observerReport) bool) {
		for node, given := range observerReports {
			if given.answer != nil {
				given.answer = &Answer{Observations: given.answer.ReplacedObservations, IsUnconfirmed: given.answer.IsUnconfirmed}
			}
			if !yield(node, given) {
				return
			}
		}
	})
	return verdict
}

// GetReplacedVerdict returns the verdict on what this node's disk held under storeID. isFound is false unless
// the disk's last reset has replaced that store id.
func (t *Tracker) GetReplacedVerdict(storeID uint64) (verdict Verdict, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if replaced := t.history.GetReplaced(); replaced == nil || replaced.StoreId != storeID {
		return Unknown, false
	}
	return decideReplacedVerdict(t.history, t.self.GetSite(), t.links.iterateObserverReports), true
}

// HasAllWritesOf reports whether the counters show that this node's disk lacked no write under storeID, which it has now
// or has replaced.
func (t *Tracker) HasAllWritesOf(storeID uint64) bool {
	if verdict, isFound := t.GetReplacedVerdict(storeID); isFound {
		return verdict >= ComparedByWitness
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return storeID == t.history.StoreId && t.wasStartProvenLocked()
}

// wasStartProvenLocked reports whether this run has started with all writes of the disk. The verdict of a checked disk does not show that.
func (t *Tracker) wasStartProvenLocked() bool {
	if t.history.isChecked() {
		return t.wasStartProven
	}
	return t.verdict >= ComparedByWitness && !t.mayLackLastWrites
}

// judgeUncomparedHistoryLocked gives wasStartProven the value that a later check would have given it.
func (t *Tracker) judgeUncomparedHistoryLocked() {
	history := t.uncomparedHistory
	if history == nil {
		return
	}
	verdict, _ := decideVerdict(history, t.self.GetSite(), t.links.iterateObserverReports)
	if verdict == Unknown {
		return
	}
	mayLackLastWrites := t.mayHistoryBeRestored(history) && !hasFinalCounters(history, t.links.iterateObserverReports)
	t.wasStartProven, t.uncomparedHistory = verdict >= ComparedByWitness && !mayLackLastWrites, nil
	t.version++
	syncutil.Notify(t.wakePublisher)
}
