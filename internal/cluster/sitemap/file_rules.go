package sitemap

// This file moves file groups through the phases that placement.FileGroup describes.

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

const (
	// maxConcurrentFileMoves bounds the groups whose searches include additional nodes. The rate of
	// copying does not depend on it: each target replica paces itself.
	maxConcurrentFileMoves = 256
)

func (p *FilePlacement) decode() *placement.Files {
	files := &placement.Files{Version: p.Version, Groups: make([]placement.FileGroup, len(p.Groups))}
	for index, group := range p.Groups {
		files.Groups[index] = placement.FileGroup{
			Version: group.Version, IsSwitched: group.IsSwitched,
			Nodes: convertNodes[ids.NodeID](group.Nodes), Next: convertNodes[ids.NodeID](group.Next), Former: convertNodes[ids.NodeID](group.Former),
		}
	}
	return files
}

func encodeFileGroup(group *placement.FileGroup) *FileGroupRecord {
	return &FileGroupRecord{
		Version: group.Version, IsSwitched: group.IsSwitched,
		Nodes: convertNodes[uint32](group.Nodes), Next: convertNodes[uint32](group.Next), Former: convertNodes[uint32](group.Former),
	}
}

// getCopyingNodes returns the members of the file groups that are moving.
func (r *MapRecord) getCopyingNodes() (nodes []ids.NodeID) {
	for _, group := range r.Files.decode().Groups {
		for _, node := range group.GetMembers() {
			if group.IsMoving() && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// fileMover computes the next version of the file placement.
type fileMover struct {
	record   *MapRecord
	site     placement.Site
	upNodes  []ids.NodeID
	reports  reports
	evidence fileEvidence
	files    *placement.Files
}

// moveFileGroups advances the moves whose phase is complete, and announces further ones.
func moveFileGroups(record *MapRecord, site placement.Site, input repairInput) (hasChanged bool) {
	m := &fileMover{record: record, site: site, upNodes: input.upNodes, reports: input.reports, evidence: input.fileEvidence, files: record.Files.decode()}
	hasChanged = m.clearMemberMarks()
	m.files.Version++
	for index := range m.files.Groups {
		if m.files.Groups[index].IsMoving() {
			m.advanceIfComplete(ids.FileGroup(index))
		}
	}
	m.announceMoves()
	for index := range m.files.Groups {
		if group := &m.files.Groups[index]; group.Version == m.files.Version {
			record.Files.Version, record.Files.Groups[index], hasChanged = m.files.Version, encodeFileGroup(group), true
		}
	}
	return hasChanged
}

// clearMemberMarks concerns members that have returned. Those hand off their files as misplaced ones.
func (m *fileMover) clearMemberMarks() (hasChanged bool) {
	for _, node := range m.upNodes {
		member := m.record.findMember(node)
		if member.GetHasUncopiedFiles() && slices.Contains(m.evidence.auditedNodes, node) {
			member.HasUncopiedFiles, hasChanged = false, true
		}
		if member.GetAreFilesGivenUp() {
			member.AreFilesGivenUp, hasChanged = false, true
		}
	}
	return hasChanged
}

// advanceIfComplete ends a phase once the target replicas have copied from all members, except failed ones that it can do without.
func (m *fileMover) advanceIfComplete(id ids.FileGroup) {
	group := &m.files.Groups[id]
	copiedSources := m.reports.findCopiedSources(id, group)
	missing := slices.DeleteFunc(slices.Clone(group.GetMembers()), func(node ids.NodeID) bool { return slices.Contains(copiedSources, node) })
	if len(copiedSources) == 0 || !m.canCompleteWithout(id, missing) {
		return
	}
	if len(group.Next) == 0 && !m.areFilesOnOtherMembers(id, missing) {
		for _, node := range missing {
			m.record.findMember(node).HasUncopiedFiles = true
		}
	}
	*group = advanceMove(group, m.files.Version)
}

func (m *fileMover) canCompleteWithout(id ids.FileGroup, missing []ids.NodeID) bool {
	if !areAllIn(missing, m.site.Failed) {
		return false
	}
	awaited := slices.DeleteFunc(slices.Clone(missing), func(node ids.NodeID) bool {
		member := m.record.findMember(node)
		return member.IsDecommissioning && member.AreFilesGivenUp || slices.Contains(m.evidence.auditedNodes, node)
	})
	if group := &m.files.Groups[id]; len(group.Next) > 0 {
		// A switch gives up no file, because the nodes become former members.
		awaited = slices.DeleteFunc(awaited, func(node ids.NodeID) bool {
			return m.evidence.isPeerComplete && m.record.findMember(node).IsDecommissioning
		})
		// A search of the old list alone can report absence with one answer missing, so two must refuse it.
		return len(group.Nodes)-countNodesIn(group.Nodes, awaited) >= placement.FileWriteQuorum
	}
	return len(awaited) == 0 || m.areFilesOnOtherMembers(id, missing)
}

// areFilesOnOtherMembers reports whether each acknowledged file has a copy on a member that is not in missing.
// A file's only other copy may have been on any member, so none may have lost one.
func (m *fileMover) areFilesOnOtherMembers(id ids.FileGroup, missing []ids.NodeID) bool {
	return len(missing) == 0 || len(missing) < placement.FileWriteQuorum && !slices.ContainsFunc(m.files.Groups[id].GetMembers(), func(node ids.NodeID) bool {
		return !slices.Contains(missing, node) && !m.reports.hasAllCopies(id, node)
	})
}

// advanceMove switches an announced group, and completes a switched one.
func advanceMove(group *placement.FileGroup, version uint64) placement.FileGroup {
	advanced := placement.FileGroup{Version: version, Nodes: group.GetTarget(), IsSwitched: len(group.Next) > 0}
	if advanced.IsSwitched {
		advanced.Former = slices.DeleteFunc(slices.Concat(group.Nodes, group.Former), func(node ids.NodeID) bool { return slices.Contains(group.Next, node) })
	}
	return advanced
}

// countRunningMoves leaves out the moves that wait for a node, so that they cannot block the others.
func (m *fileMover) countRunningMoves() (count int) {
	for index := range m.files.Groups {
		group := &m.files.Groups[index]
		if !group.IsMoving() {
			continue
		}
		down := slices.DeleteFunc(slices.Clone(group.GetMembers()), func(node ids.NodeID) bool { return slices.Contains(m.upNodes, node) })
		if m.canCompleteWithout(ids.FileGroup(index), down) && areAllIn(placement.GetReplicas(group.GetTarget()), m.upNodes) {
			count++
		}
	}
	return count
}

// isMovable is true for a moving group only if the failure of a node requires another target.
func (m *fileMover) isMovable(index int) bool {
	group := &m.files.Groups[index]
	target := group.GetTarget()
	replicas := placement.GetReplicas(target)
	if countNodesIn(replicas, m.upNodes)+countNodesIn(replicas, m.site.Failed) < len(replicas) {
		return false
	}
	return !group.IsMoving() || countNodesIn(replicas, m.site.Failed) > 0
}

func (m *fileMover) announceMoves() {
	limit := maxConcurrentFileMoves - m.countRunningMoves()
	replicaSets, substituteCounts := make([][]ids.NodeID, len(m.files.Groups)), map[ids.NodeID]int{}
	for index := range m.files.Groups {
		target := m.files.Groups[index].GetTarget()
		replicaSets[index] = slices.Clone(placement.GetReplicas(target))
		for _, node := range target[len(replicaSets[index]):] {
			substituteCounts[node]++
		}
	}
	// A move replaces all failed replicas, since it could not complete with one. It replaces only one live
	// replica, so that a node which has renewed a file's upload time during the move remains.
	isMoved, isMovable := make([]bool, len(replicaSets)), m.isMovable
	for range placement.FileCopyCount {
		for _, move := range placement.PlanMoves(m.site, replicaSets, isMovable, limit) {
			replicaSets[move.Group][move.Index], isMoved[move.Group] = move.Node, true
		}
		isMovable = func(index int) bool {
			return isMoved[index] && countNodesIn(replicaSets[index], m.site.Failed) > 0
		}
	}
	replicaCounts := map[ids.NodeID]int{}
	for _, node := range slices.Concat(replicaSets...) {
		replicaCounts[node]++
	}
	// Groups whose replicas stay come second: they can only change their substitutes.
	for _, hasNewReplica := range []bool{true, false} {
		for index, replicas := range replicaSets {
			if limit > 0 && isMoved[index] == hasNewReplica && m.isMovable(index) && m.announceMove(&m.files.Groups[index], replicas, substituteCounts) {
				limit--
			}
		}
	}
	for index := range m.files.Groups {
		m.redirectFromFullNodes(&m.files.Groups[index], replicaCounts, substituteCounts)
	}
}

// redirectFromFullNodes replaces full target replicas of a moving group until a write quorum of them can copy.
// It changes nothing if the site has too few nodes with space for that.
func (m *fileMover) redirectFromFullNodes(group *placement.FileGroup, replicaCounts, substituteCounts map[ids.NodeID]int) {
	if len(m.site.Full) == 0 || !group.IsMoving() || m.reports.hasWritableQuorum(placement.GetReplicas(group.GetTarget())) {
		return
	}
	replicas := slices.Clone(placement.GetReplicas(group.GetTarget()))
	for !m.reports.hasWritableQuorum(replicas) {
		fullReplicas := slices.DeleteFunc(slices.Clone(replicas), func(node ids.NodeID) bool { return !m.site.IsFull(node) })
		index := slices.Index(replicas, slices.MaxFunc(fullReplicas, func(a, b ids.NodeID) int { return replicaCounts[a] - replicaCounts[b] }))
		successor := placement.ChooseAdditionalNode(m.site.Topology, slices.Delete(slices.Clone(replicas), index, index+1), m.site.ListCandidatesWithSpace(), replicaCounts)
		if successor == 0 {
			return
		}
		replicaCounts[replicas[index]]--
		replicaCounts[successor]++
		replicas[index] = successor
	}
	m.announceMove(group, replicas, substituteCounts)
}

func (m *fileMover) announceMove(group *placement.FileGroup, replicas []ids.NodeID, substituteCounts map[ids.NodeID]int) (isAnnounced bool) {
	if !areAllIn(replicas, m.upNodes) {
		return false
	}
	// The nodes of an earlier Next have received no writes, so they are dropped.
	announced := *group
	announced.Version, announced.Next = m.files.Version, placement.ChooseFileNodes(m.site, replicas, group.GetTarget(), substituteCounts)
	if slices.Equal(announced.Next, group.GetTarget()) || len(announced.GetMembers()) > placement.MaxFileMemberCount {
		return false
	}
	*group = announced
	return true
}
