package sitemap

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
)

// formatVersion is the version of MapRecord and CacheRecord.
const formatVersion = 1

// ballotShift is the position of the ballot in a map version.
const ballotShift = 32

func getBallot(mapVersion uint64) uint32 { return uint32(mapVersion >> ballotShift) }

// Map is an immutable version of the site map. Callers must not modify the slices that it returns.
type Map struct {
	record     *MapRecord
	nodes      []ids.NodeID
	shardNodes [][]ids.NodeID
	files      *placement.Files
	// pendingFence is nil unless it applies to record.
	pendingFence *pendingFence
}

func newMap(record *MapRecord) *Map {
	result := &Map{record: record, files: record.Files.decode()}
	for _, member := range record.Members {
		result.nodes = append(result.nodes, ids.NodeID(member.Node))
	}
	for _, shard := range record.Shards {
		result.shardNodes = append(result.shardNodes, shard.getNodes())
	}
	return result
}

// GetShardNodes returns the nodes with a replica of shard, in order of preference for leadership.
// While a replica moves, both its old and its new node are included.
func (m *Map) GetShardNodes(shard ids.Shard) []ids.NodeID { return m.shardNodes[shard] }

// GetShardNodesBeforeMove is GetShardNodes without the replicas that a move is adding, in no particular order.
func (m *Map) GetShardNodesBeforeMove(shard ids.Shard) []ids.NodeID {
	return m.record.Shards[shard].getNodesBeforeMove()
}

func (g *GroupRecord) getNodesBeforeMove() []ids.NodeID {
	members := g.getListedMembers()
	slices.SortFunc(members, func(a, b multiraft.Member) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	if g.IsGrowing {
		return getMemberNodes(members[:len(g.Replicas)-1])
	}
	return getMemberNodes(members[:len(g.Replicas)])
}

// FollowsDeclaration reports whether generation is the first group of shard since the site was declared destroyed.
func (m *Map) FollowsDeclaration(shard ids.Shard, generation uint64) bool {
	group := m.record.Shards[shard]
	return group.FollowsDeclaration && group.Generation == generation
}

// IsShardMoving reports whether a replica of shard is moving to another node, or being added.
func (m *Map) IsShardMoving(shard ids.Shard) bool { return m.record.Shards[shard].isMoving() }

// GetFilePlacement returns the placement of all file groups, with the moves that are in progress.
func (m *Map) GetFilePlacement() *placement.Files { return m.files }

// GetNodes returns the nodes of the site in ascending order.
func (m *Map) GetNodes() []ids.NodeID { return m.nodes }

// GetEpoch returns the epoch of file cleanup.
func (m *Map) GetEpoch() uint64 { return m.record.Epoch }

// GetSiteMode returns the mode that an operator has set.
func (m *Map) GetSiteMode() storeapi.SiteMode {
	if m.pendingFence != nil {
		return storeapi.ModeFenced
	}
	return storeapi.SiteMode(m.record.Mode)
}

func convertNodes[To, From ~uint32](nodes []From) []To {
	if len(nodes) == 0 {
		return nil
	}
	converted := make([]To, len(nodes))
	for index, node := range nodes {
		converted[index] = To(node)
	}
	return converted
}

// parseMapRecord decodes a map and checks that it has shardCount shards and no missing part.
func parseMapRecord(data []byte, shardCount int) (*MapRecord, error) {
	record := new(MapRecord)
	if err := record.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode site map: %w", err)
	}
	if err := record.validate(shardCount); err != nil {
		return nil, err
	}
	return record, nil
}

func (r *MapRecord) validate(shardCount int) error {
	switch {
	case r.FormatVersion != formatVersion:
		return fmt.Errorf("site map has format version %d, expected %d", r.FormatVersion, formatVersion)
	case len(r.Shards) != shardCount:
		return fmt.Errorf("site map has shard count %d, expected %d", len(r.Shards), shardCount)
	case len(r.GetFiles().GetGroups()) != ids.FileGroupCount:
		return fmt.Errorf("site map has %d file groups, expected %d", len(r.GetFiles().GetGroups()), ids.FileGroupCount)
	}
	for id, group := range r.iterateGroups() {
		if len(group.GetReplicas()) == 0 {
			return fmt.Errorf("site map lists no replica of group %d", id)
		}
	}
	return validateSiteMode(storeapi.SiteMode(r.Mode))
}

func validateSiteMode(mode storeapi.SiteMode) error {
	modes := []storeapi.SiteMode{storeapi.ModeActive, storeapi.ModeDraining, storeapi.ModeFenced}
	if !slices.Contains(modes, mode) {
		return fmt.Errorf("site mode %q is not one of %q", mode, modes)
	}
	return nil
}

// iterateGroups yields the site map's own group, then the shards.
func (r *MapRecord) iterateGroups() iter.Seq2[multiraft.GroupID, *GroupRecord] {
	return func(yield func(multiraft.GroupID, *GroupRecord) bool) {
		if !yield(GroupID, r.MapGroup) {
			return
		}
		for shard, group := range r.Shards {
			if !yield(multiraft.GroupID(shard), group) {
				return
			}
		}
	}
}

func (r *MapRecord) getGroup(id multiraft.GroupID) *GroupRecord {
	if id == GroupID {
		return r.MapGroup
	}
	return r.Shards[id]
}

// findMember returns nil if r is nil or node is not a member.
func (r *MapRecord) findMember(node ids.NodeID) *MemberRecord { return findNode(r.GetMembers(), node) }

func findNode(members []*MemberRecord, node ids.NodeID) *MemberRecord {
	for _, member := range members {
		if ids.NodeID(member.Node) == node {
			return member
		}
	}
	return nil
}

// isRegistered reports whether the map, which may be nil, lists storeID as the disk of node.
func (r *MapRecord) isRegistered(node ids.NodeID, storeID uint64) bool {
	member := r.findMember(node)
	return member != nil && member.StoreId == storeID
}

// newSuccessor returns a copy with the next version.
func (r *MapRecord) newSuccessor() *MapRecord {
	successor := proto.CloneOf(r)
	successor.Version, successor.VersionBeforeRestart = r.Version+1, 0
	return successor
}

func (g *GroupRecord) isMoving() bool { return len(g.Departing) > 0 || g.IsGrowing }

// getListedMembers returns the target replicas, then the departing ones.
func (g *GroupRecord) getListedMembers() []multiraft.Member {
	return convertToMembers(slices.Concat(g.Replicas, g.Departing))
}

// getNodes returns the nodes of getListedMembers.
func (g *GroupRecord) getNodes() []ids.NodeID { return getMemberNodes(g.getListedMembers()) }

// getTargetNodes returns the nodes of the target replicas.
func (g *GroupRecord) getTargetNodes() []ids.NodeID {
	return getMemberNodes(convertToMembers(g.Replicas))
}

// isTarget reports whether voters are exactly the target replicas.
func (g *GroupRecord) isTarget(voters []multiraft.Member) bool {
	return len(voters) == len(g.Replicas) && countCommon(voters, convertToMembers(g.Replicas)) == len(voters)
}

// findHostedMember returns the replica that node must host, if any.
func (g *GroupRecord) findHostedMember(node ids.NodeID) (multiraft.Member, bool) {
	for _, member := range g.getListedMembers() {
		if member.Node == node && g.State != GroupState_GROUP_STATE_LOST {
			return member, true
		}
	}
	return multiraft.Member{}, false
}

func convertToMembers(replicas []*ReplicaRecord) []multiraft.Member {
	members := make([]multiraft.Member, len(replicas))
	for index, replica := range replicas {
		members[index] = multiraft.Member{Node: ids.NodeID(replica.Node), Incarnation: replica.Incarnation}
	}
	return members
}

func convertToReplicas(members []multiraft.Member) []*ReplicaRecord {
	replicas := make([]*ReplicaRecord, len(members))
	for index, member := range members {
		replicas[index] = &ReplicaRecord{Node: uint32(member.Node), Incarnation: member.Incarnation}
	}
	return replicas
}

func getMemberNodes(members []multiraft.Member) []ids.NodeID {
	nodes := make([]ids.NodeID, len(members))
	for index, member := range members {
		nodes[index] = member.Node
	}
	return nodes
}

// countCommon returns the number of members that are also in others.
func countCommon(members, others []multiraft.Member) (count int) {
	for _, member := range members {
		if slices.Contains(others, member) {
			count++
		}
	}
	return count
}

func isMajority(count, total int) bool { return count > total/2 }
