package blob

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/placement"
)

// nodeMask is a set of indexes into a group's list.
type nodeMask uint8

const replicaMask nodeMask = 1<<replicaCount - 1

// groupState is what this node knows about its standing in one placement group.
type groupState struct {
	placement *placement.FileGroup
	// list is placement.Nodes.
	list   []ids.NodeID
	upMask nodeMask
	// unverified holds the members with which this node must compare before it may answer answerAbsent.
	// After a start or the loss of a copy, that is all of them.
	unverified nodeMask
	// stale holds the members that may have files which this replica never received.
	stale nodeMask
	// The versions rise whenever the masks gain a reason, which voids comparisons that have begun.
	unverifiedVersion, staleVersion uint64
	// isUnverifiable is set if authority was revoked during a move. The other holder of a lost copy may
	// be outside the list, so comparisons within it prove nothing until the move is complete.
	isUnverifiable bool
	// wasMember is set once this process has seen its node among the members from which a move copies.
	wasMember bool
	// hasFormerCopies means that this node may have copies from a time when cleanup did not ask it about the group.
	hasFormerCopies bool
	// copiedFrom holds the members from which this target replica has copied in the current phase of a move.
	copiedFrom []ids.NodeID
}

// groupTable tracks authority and pending repair work. It does no I/O.
type groupTable struct {
	self         ids.NodeID
	getPlacement func() *placement.Files
	isUp         func(ids.NodeID) bool
	// workAdded wakes the repair loop.
	workAdded chan struct{}
	// readCounts holds the number of running reads that may drop a corrupt copy.
	readCounts [ids.FileGroupCount]atomic.Int32

	mutex  sync.Mutex
	states [ids.FileGroupCount]groupState
	// hints holds the groups in which a replica has missed a write, until it has been told.
	hints map[ids.NodeID]map[ids.FileGroup]uint64
}

func newGroupTable(self ids.NodeID, getPlacement func() *placement.Files, isUp func(ids.NodeID) bool) *groupTable {
	return &groupTable{
		self: self, getPlacement: getPlacement, isUp: isUp,
		workAdded: make(chan struct{}, 1), hints: map[ids.NodeID]map[ids.FileGroup]uint64{},
	}
}

func (t *groupTable) wakeRepair() { syncutil.Notify(t.workAdded) }

// getOtherMembers is empty if this node is not in list.
func (t *groupTable) getOtherMembers(list []ids.NodeID) nodeMask {
	selfIndex := slices.Index(list, t.self)
	if selfIndex < 0 {
		return 0
	}
	return (1<<len(list) - 1) &^ (1 << selfIndex)
}

// refreshLocked brings a group's state up to date with placement and liveness.
func (t *groupTable) refreshLocked(group ids.FileGroup) *groupState {
	state := &t.states[group]
	if current := &t.getPlacement().Groups[group]; state.placement == nil || state.placement.Version != current.Version {
		t.changePlacementLocked(state, current)
	}
	list := state.list
	if !isReplica(list, t.self) {
		return state
	}
	var upMask nodeMask
	for index, node := range list {
		if t.isUp(node) {
			upMask |= 1 << index
		}
	}
	if upMask != state.upMask {
		// A node that died may have left a write half done, and one that returns has missed writes.
		state.upMask = upMask
		t.markStaleLocked(state)
	}
	return state
}

// changePlacementLocked keeps the authority of a node that has lost no copy which it acknowledged.
func (t *groupTable) changePlacementLocked(state *groupState, current *placement.FileGroup) {
	hasAuthority := isJoining(current, t.self) || state.placement != nil && state.hasAuthority() && isMember(state.placement, t.self)
	state.placement, state.copiedFrom, state.wasMember = current, nil, state.wasMember || isMember(current, t.self) && !isJoining(current, t.self)
	state.hasFormerCopies = state.hasFormerCopies || !isMember(current, t.self) || isJoining(current, t.self)
	if !slices.Equal(state.list, current.Nodes) {
		state.list, state.unverified, state.stale = current.Nodes, 0, 0
		state.unverifiedVersion++
		t.markStaleLocked(state)
	}
	if !hasAuthority {
		t.revokeLocked(state)
	}
}

func isMember(group *placement.FileGroup, node ids.NodeID) bool {
	return slices.Contains(group.Nodes, node) || slices.Contains(group.Next, node) || slices.Contains(group.Former, node)
}

func (g *groupState) hasAuthority() bool { return g.unverified == 0 && !g.isUnverifiable }

func (t *groupTable) getFileNodes(group ids.FileGroup) []ids.NodeID {
	return t.getPlacement().Groups[group].Nodes
}

func (t *groupTable) revokeLocked(state *groupState) {
	state.isUnverifiable = state.placement.IsMoving() && isMember(state.placement, t.self)
	state.unverified = t.getOtherMembers(state.list)
	state.unverifiedVersion++
	t.wakeRepair()
}

func (t *groupTable) markStaleLocked(state *groupState) {
	if isReplica(state.list, t.self) {
		state.stale = t.getOtherMembers(state.list)
		state.staleVersion++
		t.wakeRepair()
	}
}

// getState returns a copy of a group's current state.
func (t *groupTable) getState(group ids.FileGroup) groupState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return *t.refreshLocked(group)
}

// revokeAuthority is called after the loss of a copy.
func (t *groupTable) revokeAuthority(group ids.FileGroup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.revokeLocked(t.refreshLocked(group))
}

func (t *groupTable) markStale(group ids.FileGroup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.markStaleLocked(t.refreshLocked(group))
}

func (t *groupTable) beginRead(group ids.FileGroup) { t.readCounts[group].Add(1) }

func (t *groupTable) endRead(group ids.FileGroup) { t.readCounts[group].Add(-1) }

// getNegativeAnswer returns this node's answer for a file that it has just found missing.
func (t *groupTable) getNegativeAnswer(group ids.FileGroup) answer {
	isReading := t.readCounts[group].Load() > 0
	state := t.getState(group)
	switch {
	case !isMember(state.placement, t.self):
		return answerUnknown
	case isReading || !state.hasAuthority():
		return answerMissing
	default:
		return answerAbsent
	}
}

// recordComparison clears members, unless the group has changed since the state before was read.
func (t *groupTable) recordComparison(group ids.FileGroup, before *groupState, members nodeMask) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := &t.states[group]
	if state.unverifiedVersion != before.unverifiedVersion {
		return
	}
	state.unverified &^= members
	if state.staleVersion == before.staleVersion {
		state.stale &^= members
	}
}

// isCurrent reports whether this node is a replica that has compared with all live members.
func (t *groupTable) isCurrent(state *groupState) bool {
	return isReplica(state.list, t.self) && (state.unverified|state.stale)&state.upMask == 0 && !t.isInLastPass(state)
}

// needsRepair reports whether this node knows of a replica, possibly itself, that may lack files.
func (t *groupTable) needsRepair(group ids.FileGroup) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.refreshLocked(group)
	if isReplica(state.list, t.self) && (state.unverified|state.stale)&(replicaMask|state.upMask) != 0 || t.isInLastPass(state) {
		return true
	}
	return slices.ContainsFunc(placement.GetReplicas(state.list), func(node ids.NodeID) bool { return t.hints[node][group] != 0 })
}

// addHint records that node, if it is a replica, has missed a write.
func (t *groupTable) addHint(group ids.FileGroup, node ids.NodeID) {
	if !isReplica(t.getFileNodes(group), node) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hints[node] == nil {
		t.hints[node] = map[ids.FileGroup]uint64{}
		t.wakeRepair()
	}
	t.hints[node][group]++
}

// getHints returns a copy of the hints, each with the number of times that it was added. It drops
// those for nodes that are no longer replicas.
func (t *groupTable) getHints() map[ids.NodeID]map[ids.FileGroup]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hints := map[ids.NodeID]map[ids.FileGroup]uint64{}
	for node, counts := range t.hints {
		maps.DeleteFunc(counts, func(group ids.FileGroup, _ uint64) bool { return !isReplica(t.getFileNodes(group), node) })
		if len(counts) == 0 {
			delete(t.hints, node)
		} else {
			hints[node] = maps.Clone(counts)
		}
	}
	return hints
}

// removeHints removes the delivered hints, except those that were added again after getHints.
func (t *groupTable) removeHints(node ids.NodeID, delivered map[ids.FileGroup]uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.hints[node], func(group ids.FileGroup, count uint64) bool { return delivered[group] == count })
}
