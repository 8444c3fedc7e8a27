package sitemap

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
)

func (m *Manager) getRoster() *membership.Roster {
	return m.options.Members.GetRoster(m.self.GetSite())
}

// getSurveyedNodes returns the members of the site and this node, which may only be invited.
func (m *Manager) getSurveyedNodes() []ids.NodeID {
	nodes := m.options.Members.GetNodeIDs(m.self.GetSite())
	if slices.Contains(nodes, m.self) {
		return nodes
	}
	return append(slices.Clip(nodes), m.self)
}

func (m *Manager) handleCacheChange() {
	m.publishRoster()
	m.wakeLoops()
}

func (m *Manager) publishRoster() {
	if record := m.cache.getRecord(); record != nil {
		m.options.Members.InstallRoster(m.self.GetSite(), record.getRoster())
		for _, invited := range record.Invited {
			if m.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
				m.options.Members.RecordInvitation(ids.NodeID(invited.Node))
			}
		}
	}
}

// changeMembers is runCommand, but fails at once if the site map's group has no majority.
func (m *Manager) changeMembers(ctx context.Context, description string, change func(successor *MapRecord) error) error {
	if group := m.cache.getRecord().GetMapGroup(); group != nil && m.isAdmitted.Load() && m.findGroupWait(GroupID, group) == waitNoMajority {
		return problem.Unavailablef(problem.ReasonNoQuorum, "cannot %s: the site map has no majority; start nodes %v, or run `serafin site recover %s` if they are lost",
			description, slices.DeleteFunc(group.getNodes(), m.isUp), m.self.GetSite())
	}
	return m.runCommand(ctx, mapChange{description: description, apply: change})
}

// AddNode invites node. It becomes a member when its process has registered a disk, so a machine that
// is not running yet counts in no majority. A refusal is a *problem.Error.
func (m *Manager) AddNode(ctx context.Context, node config.Node) error {
	return m.changeMembers(ctx, "add node "+node.ID.String(), func(successor *MapRecord) error { return successor.inviteNode(node) })
}

// stallTimeout is how long a decommission waits for a node that may only have stalled.
const stallTimeout = 500 * time.Millisecond

// StartDecommission starts to move all replicas away from node, which is removed once it has none.
// A refusal is a *problem.Error.
func (m *Manager) StartDecommission(ctx context.Context, node ids.NodeID, isRackLossAllowed bool) error {
	downNodes := slices.DeleteFunc(m.cache.getRecord().listActiveMembers(), func(other ids.NodeID) bool { return other == node || m.isUp(other) })
	if len(downNodes) > 0 && !isRackLossAllowed {
		if err := clock.Sleep(ctx, stallTimeout); err != nil {
			return err
		}
		downNodes = slices.DeleteFunc(downNodes, m.isUp)
	}
	reportContext, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	lostRouteNodes := m.listNodesWithLostRoute(m.collectReports(reportContext, m.GetMap().GetNodes(), false))
	return m.changeMembers(ctx, "decommission node "+node.String(), func(successor *MapRecord) error {
		if err := successor.checkRoutesRemain(node, lostRouteNodes); err != nil {
			return err
		}
		return successor.startDecommission(node, isRackLossAllowed, downNodes...)
	})
}

// GiveUpFiles lets the decommission of a node that is down complete without the files that only it holds.
func (m *Manager) GiveUpFiles(ctx context.Context, node ids.NodeID) error {
	return m.changeMembers(ctx, "give up the files of node "+node.String(), func(successor *MapRecord) error {
		if member := successor.findMember(node); member.GetIsDecommissioning() {
			member.AreFilesGivenUp = !m.isUp(node)
		}
		return nil
	})
}

// RecordMisplacedGroups sets the result of Map.GetStrayGroups for this node.
func (m *Manager) RecordMisplacedGroups(ctx context.Context, groups []byte) error {
	return m.changeMap(ctx, "record stray file groups", func(successor *MapRecord) error {
		member := successor.findMember(m.self)
		if member == nil {
			return newUnknownNodeError(m.self)
		}
		member.StrayGroups = groups
		return nil
	})
}

// GetStrayGroups returns a bitmap of the file groups that do not list node, and of which it may have the only copies.
func (m *Map) GetStrayGroups(node ids.NodeID) []byte {
	return m.record.findMember(node).GetStrayGroups()
}

// CancelDecommission makes node an ordinary member again, unless it has been removed.
func (m *Manager) CancelDecommission(ctx context.Context, node ids.NodeID) error {
	return m.changeMembers(ctx, "cancel the decommission of node "+node.String(), func(successor *MapRecord) error {
		if m.options.Members.IsRemoved(node) { // A map from old disks still lists it.
			return newUnknownNodeError(node)
		}
		return successor.cancelDecommission(node)
	})
}

// MemberState is the stage of a node's membership.
type MemberState string

// The states, in the order in which a node has them.
const (
	StateInvited         MemberState = "invited"
	StateActive          MemberState = "active"
	StateDecommissioning MemberState = "decommissioning"
)

// Member describes a member or an invited node. The counts include replicas that are moving to or from it.
type Member struct {
	config.Node
	State MemberState `json:"state"`
	// ShardCount includes a replica of the site map.
	ShardCount int `json:"shard_replicas"`
	// FileReplicaCount counts the file groups of which it is a replica, and FileGroupCount all in which it has a role.
	FileReplicaCount int `json:"file_replicas"`
	FileGroupCount   int `json:"file_groups"`
	// AreFilesGivenUp is set by Manager.GiveUpFiles.
	AreFilesGivenUp bool `json:"files_given_up,omitempty"`
}

// GetMembers returns the members, and then the invited nodes.
func (m *Map) GetMembers() (members []Member) {
	roles := m.record.countRoles()
	for _, record := range slices.Concat(m.record.Members, m.record.Invited) {
		member := roles[ids.NodeID(record.Node)]
		switch member.Node = record.decode(); {
		case m.record.findMember(member.ID) == nil:
			member.State = StateInvited
		case record.IsDecommissioning:
			member.State, member.AreFilesGivenUp = StateDecommissioning, record.AreFilesGivenUp
		default:
			member.State = StateActive
		}
		members = append(members, member)
	}
	return members
}

// GetRemovedNodes returns the nodes that have been decommissioned.
func (m *Map) GetRemovedNodes() []ids.NodeID { return convertNodes[ids.NodeID](m.record.RemovedNodes) }

// IsDecommissioning reports whether node is being decommissioned or has been.
func (m *Map) IsDecommissioning(node ids.NodeID) bool {
	member := m.record.findMember(node)
	return member == nil || member.IsDecommissioning
}

// CountMoves returns the numbers of Raft groups and file groups whose placement is changing.
func (m *Map) CountMoves() (shardCount, fileGroupCount int) {
	for _, group := range m.record.iterateGroups() {
		if group.State != GroupState_GROUP_STATE_STABLE {
			shardCount++
		}
	}
	for index := range m.files.Groups {
		if m.files.Groups[index].IsMoving() {
			fileGroupCount++
		}
	}
	return shardCount, fileGroupCount
}
