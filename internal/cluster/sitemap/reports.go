package sitemap

import (
	"context"
	"errors"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/net/transport"
)

// reports holds what the nodes that replied have said about their replicas.
type reports struct {
	isFull, hasUnmergedData map[ids.NodeID]bool
	files                   map[fileReplica]*FileProgressRecord
	ledGroups               map[uint32]*LedGroup
	observedFailures        map[ids.NodeID]bool
	isSpaceLow              map[ids.NodeID]bool
	// isSiteReachable holds Report.IsSiteReachable.
	isSiteReachable map[ids.NodeID][]bool
	// askedNodes holds the nodes that were up.
	askedNodes, repliedNodes []ids.NodeID
}

type fileReplica struct {
	group ids.FileGroup
	node  ids.NodeID
}

func newReports() reports {
	return reports{
		isFull: map[ids.NodeID]bool{}, hasUnmergedData: map[ids.NodeID]bool{}, observedFailures: map[ids.NodeID]bool{},
		files: map[fileReplica]*FileProgressRecord{}, ledGroups: map[uint32]*LedGroup{}, isSiteReachable: map[ids.NodeID][]bool{},
		isSpaceLow: map[ids.NodeID]bool{},
	}
}

func (r reports) addReport(node ids.NodeID, report *Report) {
	if report.IsDiskFull {
		r.isFull[node] = true
	}
	r.isSpaceLow[node] = report.IsSpaceLow
	r.hasUnmergedData[node], r.isSiteReachable[node] = report.HasUnmergedData, report.IsSiteReachable
	for _, failedNode := range report.ObservedFailures {
		r.observedFailures[ids.NodeID(failedNode)] = true
	}
	for _, progress := range report.Files {
		r.files[fileReplica{ids.FileGroup(progress.Group), node}] = progress
	}
	for id, group := range report.LedGroups {
		// If a deposed leader reports too, the less favorable report is the safe one.
		if other := r.ledGroups[id]; other == nil || len(group.CurrentVoters) < len(other.CurrentVoters) {
			r.ledGroups[id] = group
		}
	}
}

// findProgress returns nil unless node has reported on the given version of the group.
func (r reports) findProgress(id ids.FileGroup, version uint64, node ids.NodeID) *FileProgressRecord {
	if progress := r.files[fileReplica{id, node}]; progress != nil && progress.Version == version {
		return progress
	}
	return nil
}

// findCopiedSources returns the members whose files every target replica has, in the group's current phase.
// One full replica is exempt, since it cannot copy and the others are a write quorum. Repair completes it once it has space.
func (r reports) findCopiedSources(id ids.FileGroup, group *placement.FileGroup) []ids.NodeID {
	sources := slices.Clone(group.GetMembers())
	replicas := placement.GetReplicas(group.GetTarget())
	for _, replica := range replicas {
		progress := r.findProgress(id, group.Version, replica)
		if progress == nil {
			return nil
		}
		if r.isFull[replica] && r.hasWritableQuorum(replicas) {
			continue
		}
		sources = slices.DeleteFunc(sources, func(source ids.NodeID) bool {
			return source != replica && !slices.Contains(progress.CopiedFrom, uint32(source))
		})
	}
	return sources
}

func (r reports) hasWritableQuorum(replicas []ids.NodeID) bool {
	return len(slices.DeleteFunc(slices.Clone(replicas), func(node ids.NodeID) bool { return r.isFull[node] })) >= placement.GetFileWriteQuorum(len(replicas))
}

// hasAllCopies reports whether node is known to hold every file of a group that it has acknowledged.
func (r reports) hasAllCopies(id ids.FileGroup, node ids.NodeID) bool {
	progress := r.files[fileReplica{id, node}]
	return progress != nil && !progress.MayHaveLostCopies
}

// collectReports asks those of nodes that are up.
func (m *Manager) collectReports(ctx context.Context, nodes []ids.NodeID, isComplete bool) reports {
	collected, payload := newReports(), encodeMessage(&ReportRequest{IsComplete: isComplete})
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !m.isUp(node) })
	collected.askedNodes = nodes
	for reply := range m.callNodes(ctx, nodes, methodGetReport, callTimeout, func(ids.NodeID) []byte { return payload }) {
		report := new(Report)
		if err := errors.Join(reply.err, report.UnmarshalVT(reply.payload)); err != nil {
			m.logger.Debug("a node's report is unavailable", "error", err)
			continue
		}
		collected.repliedNodes = append(collected.repliedNodes, reply.node)
		collected.addReport(reply.node, report)
	}
	return collected
}

func (m *Manager) handleGetReport(ctx context.Context, request *transport.Request) ([]byte, error) {
	var query ReportRequest
	if err := query.UnmarshalVT(request.Payload); err != nil {
		return nil, err
	}
	if !m.isAdmitted.Load() {
		return nil, errNotAdmitted
	}
	report := &Report{IsDiskFull: m.options.IsDiskFull != nil && m.options.IsDiskFull(), IsSiteReachable: m.describeRoutes()}
	report.IsSpaceLow = m.options.IsSpaceLow != nil && m.options.IsSpaceLow()
	if nodes := m.observedFailures.Load(); nodes != nil {
		report.ObservedFailures = convertNodes[uint32](*nodes)
	}
	for _, progress := range m.options.GetFileProgress(query.IsComplete) {
		report.Files = append(report.Files, &FileProgressRecord{
			Group: uint32(progress.Group), Version: progress.Version, IsCurrent: progress.IsCurrent, CopiedFrom: convertNodes[uint32](progress.CopiedFrom),
			MayHaveLostCopies: progress.MayHaveLostCopies,
		})
	}
	if query.IsComplete {
		report.LedGroups, report.HasUnmergedData = m.describeLedGroups(ctx), m.options.Recovery.HasUnmergedData()
	}
	return encodeMessage(report), nil
}

func (m *Manager) describeLedGroups(ctx context.Context) map[uint32]*LedGroup {
	ledGroups := map[uint32]*LedGroup{}
	for group := range m.iterateHostedGroups(m.cache.getRecord()) {
		if group.GetLeader() != m.self {
			continue
		}
		status, err := group.GetStatus(ctx)
		if err != nil || !status.IsLeader {
			continue
		}
		led := &LedGroup{Voters: convertNodes[uint32](getMemberNodes(status.Voters))}
		for _, voter := range status.Voters {
			if slices.Contains(status.Current, voter) && m.isUp(voter.Node) {
				led.CurrentVoters = append(led.CurrentVoters, uint32(voter.Node))
			}
		}
		ledGroups[uint32(group.GetID())] = led
	}
	return ledGroups
}

// FindStopHazards asks the site's live nodes, and returns the reasons why node must not be stopped
// now. Whatever cannot be confirmed is a reason. An unknown node gives a *problem.Error.
func (m *Manager) FindStopHazards(ctx context.Context, node ids.NodeID) ([]string, error) {
	current := m.GetMap()
	switch record := current.record; {
	case slices.Contains(record.RemovedNodes, uint32(node)), findNode(record.Invited, node) != nil:
		return nil, nil
	case record.findMember(node) == nil:
		return nil, newUnknownNodeError(node)
	}
	collected := m.collectReports(ctx, current.GetNodes(), true)
	if reasons := findStopHazards(current, node, collected); len(reasons) > 0 {
		return reasons, nil
	}
	return findRouteHazards(current, node, collected, m.listNodesWithLostRoute(collected)), nil
}
