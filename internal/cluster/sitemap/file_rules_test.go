package sitemap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/test/knownbug"
)

// modelGroupCount keeps a step cheap. The rules treat all file groups alike.
const modelGroupCount = 4

// fileModel runs the file rules against nodes that install maps late, write, search, copy and fail in
// random order. The nodes follow the contract of placement.FileGroup.
type fileModel struct {
	random *rand.Rand
	record *MapRecord
	// history holds every committed placement. installed has each node's index into it.
	history       []*placement.Files
	installed     map[ids.NodeID]int
	down, expired map[ids.NodeID]bool
	// isFull holds the nodes that store no file.
	isFull            map[ids.NodeID]bool
	copies            map[fileReplica]map[int]bool
	progress          map[fileReplica]*FileProgressRecord
	acknowledgedFiles [modelGroupCount][]int
	fileCount         int
	// copyDelay is the mean number of chances to copy that a node needs to take one.
	copyDelay int
}

func newFileModel(seed uint64) *fileModel {
	m := &fileModel{
		random: rand.New(rand.NewPCG(seed, 0)), installed: map[ids.NodeID]int{}, down: map[ids.NodeID]bool{}, expired: map[ids.NodeID]bool{},
		copies: map[fileReplica]map[int]bool{}, progress: map[fileReplica]*FileProgressRecord{},
	}
	m.copyDelay = 1 + m.random.IntN(3)
	m.record = newInitialMap(newTestRoster(newTestTopology(3+m.random.IntN(8))), 1, placement.LargeGroupSize, nil, testBootstrapID, 1)
	m.record.Files.Groups = m.record.Files.Groups[:modelGroupCount]
	m.history = append(m.history, m.record.Files.decode())
	return m
}

func (m *fileModel) getNodes() []ids.NodeID { return placement.GetSortedNodes(m.record.getTopology()) }

func (m *fileModel) getGroup(node ids.NodeID, id ids.FileGroup) *placement.FileGroup {
	return &m.history[m.installed[node]].Groups[id]
}

func (m *fileModel) storeFile(node ids.NodeID, id ids.FileGroup, file int) {
	if m.copies[fileReplica{id, node}] == nil {
		m.copies[fileReplica{id, node}] = map[int]bool{}
	}
	m.copies[fileReplica{id, node}][file] = true
}

// isAccepting reports whether node answers a sender with files, and does not refuse its version.
func (m *fileModel) isAccepting(node ids.NodeID, id ids.FileGroup, files *placement.Files) bool {
	return !m.down[node] && m.record.findMember(node) != nil && m.getGroup(node, id).Version <= files.Version
}

// writeFile reaches only a write quorum, and no repair follows.
func (m *fileModel) writeFile(id ids.FileGroup, files *placement.Files) {
	nodes := files.Groups[id].Nodes
	order := m.random.Perm(len(nodes))
	first, second := nodes[order[0]], nodes[order[1]]
	if m.fileCount++; m.isAccepting(first, id, files) && m.isAccepting(second, id, files) && !m.isFull[first] && !m.isFull[second] {
		m.storeFile(first, id, m.fileCount)
		m.storeFile(second, id, m.fileCount)
		m.acknowledgedFiles[id] = append(m.acknowledgedFiles[id], m.fileCount)
	}
}

func (m *fileModel) copyFiles(id ids.FileGroup, node ids.NodeID) {
	group := m.getGroup(node, id)
	if m.down[node] || !group.IsMoving() || !slices.Contains(placement.GetReplicas(group.GetTarget()), node) {
		return
	}
	if m.progress[fileReplica{id, node}].GetVersion() != group.Version {
		m.progress[fileReplica{id, node}] = &FileProgressRecord{Version: group.Version}
	}
	for _, source := range group.GetMembers() {
		if m.random.IntN(4) > 0 && !m.down[source] && m.getGroup(source, id).Version >= group.Version && !m.isFull[node] {
			for file := range m.copies[fileReplica{id, source}] {
				m.storeFile(node, id, file)
			}
			progress := m.progress[fileReplica{id, node}]
			progress.CopiedFrom = append(progress.CopiedFrom, uint32(source))
		}
	}
}

func (m *fileModel) planMoves() {
	input := repairInput{current: m.record, reports: reports{files: m.progress, isFull: m.isFull}}
	for _, node := range m.getNodes() {
		if !m.down[node] {
			input.upNodes = append(input.upNodes, node)
		} else if m.expired[node] {
			input.expiredNodes = append(input.expiredNodes, node)
		}
	}
	if moveFileGroups(m.record, input.getSite(), input) {
		m.history = append(m.history, m.record.Files.decode())
	}
}

func (m *fileModel) runStep(hasFaults bool) {
	nodes := m.getNodes()
	node, id := nodes[m.random.IntN(len(nodes))], ids.FileGroup(m.random.IntN(modelGroupCount))
	switch choice := m.random.IntN(200); {
	case choice < 20:
		m.writeFile(id, m.history[max(0, len(m.history)-1-m.random.IntN(4))])
	case choice < 50 && !m.down[node]:
		m.installed[node] = min(m.installed[node]+1+m.random.IntN(4), len(m.history)-1)
	case choice < 170:
		if !hasFaults || m.random.IntN(m.copyDelay) == 0 {
			m.copyFiles(id, node)
		}
	case choice < 194 || !hasFaults:
		m.planMoves()
	case choice < 196:
		for _, index := range m.random.Perm(len(nodes))[:1+m.random.IntN(len(nodes)/2)] {
			m.down[nodes[index]], m.expired[nodes[index]] = true, m.random.IntN(5) > 0
		}
	case choice < 198:
		if m.random.IntN(3) == 0 {
			clear(m.down)
		}
	case choice == 198 && len(nodes) < 12:
		m.record.insertMember(newMemberRecord(config.Node{ID: nodes[len(nodes)-1] + 1}), 1)
	case !m.down[node]:
		_ = m.record.startDecommission(node, true) // It refuses to go below three nodes.
	}
}

func (m *fileModel) isAtRest() bool {
	if len(m.record.getCopyingNodes()) == 0 {
		m.planMoves()
	}
	return len(m.record.getCopyingNodes()) == 0
}

// checkFiles fails if a search with any recent placement can report an acknowledged file as absent.
func (m *fileModel) checkFiles() error {
	for id, acknowledged := range m.acknowledgedFiles {
		for _, files := range m.history[max(0, len(m.history)-8):] {
			members := files.Groups[id].GetMembers()
			for _, file := range acknowledged {
				absentCount := 0
				for _, node := range members {
					if m.getGroup(node, ids.FileGroup(id)).Version <= files.Version && !m.copies[fileReplica{ids.FileGroup(id), node}][file] {
						absentCount++
					}
				}
				if len(members)-absentCount < placement.FileWriteQuorum {
					return fmt.Errorf("file %d is absent from all but one of %+v", file, files.Groups[id])
				}
			}
		}
	}
	return nil
}

func TestMovesLoseNoFileAndConverge(t *testing.T) {
	t.Parallel()
	const seedCount, faultStepCount, recoveryStepCount, checkInterval = 100, 4000, 100_000, 20
	for seed := range uint64(seedCount) {
		m := newFileModel(seed)
		for step := range faultStepCount {
			if m.runStep(true); step%checkInterval == 0 {
				require.NoError(t, m.checkFiles(), "seed %d, step %d", seed, step)
			}
		}
		clear(m.down)
		for step := 0; step < recoveryStepCount && !m.isAtRest(); step++ {
			m.runStep(false)
		}
		require.NoError(t, m.checkFiles(), "seed %d", seed)
		for _, group := range m.history[len(m.history)-1].Groups {
			require.False(t, group.IsMoving(), "seed %d: %+v", seed, group)
			require.False(t, slices.ContainsFunc(group.Nodes, func(node ids.NodeID) bool { return m.record.findMember(node).IsDecommissioning }), "seed %d", seed)
		}
	}
}

func TestMovesLoseNoFileAndConvergeWithFullNodes(t *testing.T) {
	t.Parallel()
	const seedCount, faultStepCount, recoveryStepCount, checkInterval, fillInterval = 100, 4000, 100_000, 20, 500
	for seed := range uint64(seedCount) {
		m := newFileModel(seed)
		for step := range faultStepCount {
			if step%fillInterval == 0 {
				m.isFull = map[ids.NodeID]bool{}
				for range 1 + m.random.IntN(3) {
					m.isFull[m.getNodes()[m.random.IntN(len(m.getNodes()))]] = true
				}
			}
			if m.runStep(true); step%checkInterval == 0 {
				require.NoError(t, m.checkFiles(), "seed %d, step %d", seed, step)
			}
		}
		clear(m.down)
		for range placement.FileWriteQuorum {
			m.record.insertMember(newMemberRecord(config.Node{ID: slices.Max(m.getNodes()) + 1}), 1)
		}
		for step := 0; step < recoveryStepCount && !m.isAtRest(); step++ {
			m.runStep(false)
		}
		require.NoError(t, m.checkFiles(), "seed %d", seed)
		for _, group := range m.history[len(m.history)-1].Groups {
			require.False(t, group.IsMoving(), "seed %d: %+v", seed, group)
			require.False(t, slices.ContainsFunc(group.Nodes, func(node ids.NodeID) bool { return m.record.findMember(node).IsDecommissioning }), "seed %d", seed)
		}
	}
}

// newCopiedMove returns the input for one moving group whose target replicas have copied from all members but failedNodes.
func newCopiedMove(group placement.FileGroup, failedNodes ...ids.NodeID) *repairInput {
	input := &repairInput{current: newInitialMap(newTestRoster(newTestTopology(6)), 1, placement.LargeGroupSize, nil, testBootstrapID, 1), reports: newReports(), expiredNodes: failedNodes}
	input.current.Files.Groups = []*FileGroupRecord{encodeFileGroup(&group)}
	input.current.Shards, input.current.MapGroup = nil, newGroup(1, group.GetTarget())
	input.upNodes = slices.DeleteFunc(slices.Clone(group.GetMembers()), func(node ids.NodeID) bool { return slices.Contains(failedNodes, node) })
	for _, node := range input.upNodes {
		input.reports.files[fileReplica{0, node}] = &FileProgressRecord{CopiedFrom: convertNodes[uint32](input.upNodes)}
	}
	return input
}

// tryEndingPhase reports whether the phase of the group of newCopiedMove ends.
func tryEndingPhase(input *repairInput) bool {
	wasSwitched := input.current.Files.Groups[0].IsSwitched
	moveFileGroups(input.current, input.getSite(), *input)
	return input.current.Files.Groups[0].IsSwitched != wasSwitched
}

var switchedGroup = placement.FileGroup{Nodes: []ids.NodeID{1, 2, 3}, Former: []ids.NodeID{4, 5}, IsSwitched: true}

func TestMoveSkipsAFailedNodeOnlyIfNoOtherMemberHasLostCopies(t *testing.T) {
	input := newCopiedMove(switchedGroup, 4)
	require.True(t, tryEndingPhase(input))
	require.False(t, input.current.findMember(4).HasUncopiedFiles)

	input = newCopiedMove(switchedGroup, 4)
	input.expiredNodes = nil
	require.False(t, tryEndingPhase(input), "node 4 has not failed")

	for _, wipedNode := range []ids.NodeID{1, 5} {
		input = newCopiedMove(switchedGroup, 4)
		input.reports.files[fileReplica{0, wipedNode}].MayHaveLostCopies = true
		require.False(t, tryEndingPhase(input))
		input.fileEvidence.auditedNodes = input.expiredNodes
		require.True(t, tryEndingPhase(input))
	}
}

func TestFailedNodesBlockTheEndOfAMoveUntilEachIsGivenUp(t *testing.T) {
	input := newCopiedMove(switchedGroup, 4, 5)
	for _, node := range input.expiredNodes {
		require.False(t, tryEndingPhase(input))
		input.current.findMember(node).IsDecommissioning = true
	}
	for _, node := range input.expiredNodes {
		require.False(t, tryEndingPhase(input))
		input.current.findMember(node).AreFilesGivenUp = true
	}
	require.True(t, tryEndingPhase(input))

	input.upNodes, input.expiredNodes = append(input.upNodes, 5), []ids.NodeID{4}
	tryEndingPhase(input)
	input.removableNodes = []ids.NodeID{4, 5}
	input.current.removeVacatedNodes(input.selectNodesWithoutLastCopies())
	require.Equal(t, []uint32{4}, input.current.RemovedNodes, "node 5 has returned with its files")
}

func TestGivenUpNodeLeavesAMoveThatAwaitsAnotherFailedNode(t *testing.T) {
	knownbug.ExpectFailure(t, "QC4", "node 4 is given up, but still a member")
	input := newCopiedMove(switchedGroup, 4, 5)
	member := input.current.findMember(4)
	member.IsDecommissioning, member.AreFilesGivenUp = true, true
	tryEndingPhase(input)
	members := input.current.Files.decode().Groups[0].GetMembers()
	require.Contains(t, members, ids.NodeID(5), "node 5 may have the last copy of a file")
	require.NotContains(t, members, ids.NodeID(4), "node 4 is given up, but still a member")
}

func TestDecommissionKeepsRackSpread(t *testing.T) {
	record := newInitialMap(newTestRoster(placement.Topology{1: {Rack: "r1"}, 2: {Rack: "r2"}, 3: {Rack: "r3"}, 4: {Rack: "r1"}, 5: {Rack: "r1"}}), 1, placement.LargeGroupSize, nil, testBootstrapID, 1)
	require.ErrorContains(t, record.startDecommission(2, false), `last active node in rack "r2"`)
	require.NoError(t, record.startDecommission(1, false))
	require.NoError(t, record.startDecommission(2, true))
	require.ErrorContains(t, record.startDecommission(4, true), "needs at least 3")
	require.NoError(t, record.cancelDecommission(1))
	require.NoError(t, record.startDecommission(4, false))
}

func TestMoveToAFailedNodeIsUndone(t *testing.T) {
	group := newGroup(1, []ids.NodeID{1, 2, 3})
	original := convertToMembers(group.Replicas)
	group.moveReplica(0, 4)
	group.moveReplica(0, 1)
	require.Equal(t, original, convertToMembers(group.Replicas))
	require.Equal(t, []ids.NodeID{1, 2, 3, 4}, group.getNodes())
}
