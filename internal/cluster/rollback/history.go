// Package rollback finds out whether a node has started on an old copy of its disk.
//
// Each node publishes its disk's counter to its own site, the peer site and the witness, whose Observers
// store it. After a start, the node's Tracker compares their observations with the counter that it found.
// journal/disk-counters.md gives the reasons and the limits.
package rollback

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// maxAncestorCount bounds the history of a node that restarts in a loop. Beyond it the history drops
// the runs without writes. If it has none, the disk counts as behind.
const maxAncestorCount = 64

// startRun returns the history of a run that finds counter on the disk with storeID. previous is the stored
// history. minimumRun is the time, so that a run on a restored disk does not repeat the number of a lost run.
func startRun(previous *History, storeID, counter, minimumRun uint64) *History {
	if previous.GetStoreId() != storeID {
		previous = &History{Replaced: previous.newReplacedHistory()}
	}
	ancestors := append(slices.Clone(previous.Ancestors), &RunEnd{Run: previous.Run, Counter: counter, WasWitnessSilent: previous.IsWitnessSilent, WasStopped: previous.IsStopped})
	if len(ancestors) > maxAncestorCount {
		ancestors = dropRunWithoutWrites(ancestors)
	}
	excessCount := max(len(ancestors)-maxAncestorCount, 0)
	return &History{
		StoreId: storeID, Run: max(previous.Run+1, minimumRun), Ancestors: ancestors[excessCount:], IsBehind: previous.IsBehind || excessCount > 0,
		IsOldCopy: previous.IsOldCopy && previous.IsBehind, IsKnownToPeer: previous.IsKnownToPeer, IsKnownToWitness: previous.IsKnownToWitness, Replaced: previous.Replaced,
	}
}

// dropRunWithoutWrites removes the first run that ended at its predecessor's counter, if there is one.
func dropRunWithoutWrites(ancestors []*RunEnd) []*RunEnd {
	for index := 1; index < len(ancestors); index++ {
		if previous, end := ancestors[index-1], ancestors[index]; end.Counter == previous.Counter {
			merged := &RunEnd{Run: previous.Run, Counter: previous.Counter, WasWitnessSilent: previous.WasWitnessSilent || end.WasWitnessSilent}
			return slices.Replace(ancestors, index-1, index+1, merged)
		}
	}
	return ancestors
}

func (h *History) mayHaveDroppedRuns() bool { return len(h.Ancestors) >= maxAncestorCount }

// isDroppedRun reports whether seen lies between two ancestors, and has written nothing after the first.
func (h *History) isDroppedRun(seen *Observation) bool {
	index := slices.IndexFunc(h.Ancestors, func(end *RunEnd) bool { return end.Run >= seen.Run })
	return h.mayHaveDroppedRuns() && index > 0 && h.Ancestors[index-1].Counter == seen.Counter
}

func (h *History) isChecked() bool { return len(h.Ancestors) == 0 }

// isOfFirstRelease reports whether only release 0.1, which published no final counter, has written to the disk. Its last run is
// assumed to be complete. A later run was confirmed only after an observer had its counter, and that convicts a copy from before it.
func (h *History) isOfFirstRelease() bool {
	if h.isChecked() {
		return false
	}
	first := h.Ancestors[0]
	return first.Run == 0 && first.Counter > 0 && first.Counter == h.Ancestors[len(h.Ancestors)-1].Counter
}

// wasStoppedGracefully takes the operator's word for a disk of release 0.1.
func (h *History) wasStoppedGracefully() bool {
	return h.isOfFirstRelease() || !h.isChecked() && h.Ancestors[len(h.Ancestors)-1].WasStopped
}

func (h *History) markChecked() { h.Ancestors, h.IsBehind = nil, false }

func (h *History) getCheckedRun() uint64 {
	if h.isChecked() {
		return h.Run
	}
	return h.Ancestors[0].Run
}

func (h *History) newObservation(node ids.NodeID, counter uint64) *Observation {
	return &Observation{Node: uint32(node), StoreId: h.StoreId, Run: h.Run, Counter: counter, CheckedRun: h.getCheckedRun()}
}

// lacksWrites reports whether seen describes a write since the last checked run that this disk does not hold.
func (h *History) lacksWrites(seen *Observation) bool {
	isIncluded := func(end *RunEnd) bool { return end.Run == seen.Run && end.Counter >= seen.Counter }
	return !h.isChecked() && seen.Run >= h.getCheckedRun() && seen.Run != h.Run && !slices.ContainsFunc(h.Ancestors, isIncluded) && !h.isDroppedRun(seen)
}

// isFollowedBy reports whether seen describes a later write of this run than counter, or a run that follows this checked one.
func (h *History) isFollowedBy(seen *Observation, counter uint64) bool {
	return seen.Run == h.Run && seen.Counter > counter || h.isChecked() && seen.Run > h.Run
}

// wasReplaced reports whether otherDiskRun followed the last checked run, or the first run of a disk that has none.
func (h *History) wasReplaced(otherDiskRun uint64) bool {
	return slices.ContainsFunc(h.Ancestors, func(end *RunEnd) bool { return end.Counter > 0 && end.Run < otherDiskRun })
}

// compareAnswer records a conviction, and moves the run past any higher one of an abandoned copy or disk.
func (h *History) compareAnswer(answer *Answer) (hasChanged bool) {
	hasChanged = h.compareReplacedDisk(answer)
	if !h.IsOldCopy && slices.ContainsFunc(answer.Observations, h.lacksWrites) {
		h.IsBehind, h.IsOldCopy, hasChanged = true, true, true
	}
	if !h.IsBehind && h.wasReplaced(answer.OtherDiskRun) {
		h.IsBehind, hasChanged = true, true
	}
	highestRun := answer.OtherDiskRun
	for _, seen := range answer.Observations {
		highestRun = max(highestRun, seen.Run)
	}
	if highestRun > h.Run {
		h.Run, hasChanged = highestRun+1, true
	}
	return hasChanged
}

// markKnown records that the witness, or else the peer site, has taken the counter of a checked run.
func (h *History) markKnown(site ids.Site) (hasChanged bool) {
	isKnown := &h.IsKnownToPeer
	if site == ids.SiteWitness {
		isKnown = &h.IsKnownToWitness
	}
	hasChanged, *isKnown = !*isKnown, true
	return hasChanged
}

// isRemembered reports whether an observer knew the disk before the runs that are in doubt. An observer
// that has lost its own disk knows only what those runs have told it.
func (h *History) isRemembered(answer *Answer) bool {
	return slices.ContainsFunc(answer.Observations, func(seen *Observation) bool { return seen.Run <= h.getCheckedRun() })
}

// hasAllAncestors reports whether each ancestor has an observation for which matches is true. A dropped run has none.
func (h *History) hasAllAncestors(observations []*Observation, matches func(*Observation) bool) bool {
	for _, end := range h.Ancestors {
		if !slices.ContainsFunc(observations, func(seen *Observation) bool { return seen.Run == end.Run && matches(seen) }) {
			return false
		}
	}
	return !h.mayHaveDroppedRuns()
}
