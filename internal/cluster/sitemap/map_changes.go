package sitemap

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// recoveryIncarnationGap skips the incarnations of map versions that were lost with the site
	// map's majority. They may still be in the Raft configuration of a shard.
	recoveryIncarnationGap = 1 << 16
	// recoveryVersionGap does the same for versions of the map, of the roster and of the file placement.
	recoveryVersionGap = 1 << 16
	// unknownRestartEpoch is that of no replica. One that only a forgotten map lists is therefore quarantined, not deleted.
	unknownRestartEpoch = math.MaxUint64
)

// newInitialMap returns the first map of a site whose nodes have the given stores.
func newInitialMap(roster *membership.Roster, shardCount, maxShardSize int, storeIDs map[ids.NodeID]uint64, bootstrapID uint64, ballot uint32) *MapRecord {
	record := &MapRecord{
		FormatVersion: formatVersion,
		BootstrapId:   bootstrapID,
		Version:       uint64(ballot) << ballotShift,
		Files:         &FilePlacement{Version: 1},
		Epoch:         1,
		Mode:          string(storeapi.ModeActive),
	}
	for _, node := range roster.Nodes {
		record.insertMember(newMemberRecord(node), storeIDs[node.ID])
	}
	record.MembersVersion, record.RemovedNodes = roster.Version, convertNodes[uint32](roster.Removed)
	// Two silent nodes could leave a group without a majority. They get their share when they join.
	topology := record.getTopology()
	maps.DeleteFunc(topology, func(node ids.NodeID, _ placement.Location) bool { return storeIDs[node] == 0 })
	if len(topology) < placement.SmallGroupSize {
		topology = record.getTopology()
	}
	addThirdHost(topology, record.getTopology())
	record.MapGroup = newGroup(record.Version, chooseMapGroupNodes(topology))
	for _, nodes := range placement.GetInitialShardNodes(topology, shardCount, maxShardSize) {
		record.Shards = append(record.Shards, newGroup(record.Version, nodes))
	}
	for _, nodes := range placement.GetInitialFileNodes(topology) {
		record.Files.Groups = append(record.Files.Groups, &FileGroupRecord{Nodes: convertNodes[uint32](nodes)})
	}
	return record
}

// addThirdHost adds a node of members to a topology of two hosts, in which one host would have the majority of each group.
func addThirdHost(topology, members placement.Topology) {
	nodes := placement.GetSortedNodes(topology)
	for _, node := range placement.GetSortedNodes(members) {
		if members.CountHosts(nodes) == placement.SmallGroupSize-1 && members.CountHosts(append(slices.Clip(nodes), node)) == placement.SmallGroupSize {
			topology[node] = members[node]
			return
		}
	}
}

func chooseMapGroupNodes(topology placement.Topology) (chosen []ids.NodeID) {
	for range topology.ChooseGroupSize(placement.GetSortedNodes(topology)) {
		chosen = append(chosen, placement.ChooseAdditionalNode(topology, chosen, placement.GetSortedNodes(topology), nil))
	}
	return chosen
}

// newRecoveredMap returns a copy of newest with the given stores and a new Raft group for the site map.
// It continues only the decommissions of removedNodes.
func newRecoveredMap(newest *MapRecord, storeIDs map[ids.NodeID]uint64, ballot uint32, now time.Time, removedNodes ...ids.NodeID) *MapRecord {
	record := newest.newSuccessor()
	record.Version = uint64(ballot) << ballotShift
	record.skipLostNumbers(now)
	record.cancelUnfinishedDecommissions(removedNodes)
	record.replaceStores(storeIDs)
	record.MapGroup = record.MapGroup.newGeneration(record.Version)
	return record
}

// newMapAfterRestart returns the first map of a restart epoch of the site map's group. The disks may be old
// copies, so it skips the numbers that forgotten maps may have used.
func newMapAfterRestart(newest *MapRecord, restartEpoch uint64, now time.Time, removedNodes ...ids.NodeID) *MapRecord {
	record := proto.CloneOf(newest)
	record.Version, record.VersionBeforeRestart = newest.Version+recoveryVersionGap, newest.Version
	record.MapGroup.RestartEpoch = restartEpoch
	record.skipLostNumbers(now)
	record.cancelUnfinishedDecommissions(removedNodes)
	return record
}

// skipLostNumbers also uses the wall clock, because the forgotten maps may have skipped the same gaps several times.
func (r *MapRecord) skipLostNumbers(now time.Time) {
	for _, group := range r.iterateGroups() {
		group.NextIncarnation += recoveryIncarnationGap
	}
	for _, group := range r.Shards {
		group.RestartEpoch = unknownRestartEpoch
	}
	minimum := uint64(max(now.UnixMicro(), 0))
	r.MembersVersion = max(r.MembersVersion+recoveryVersionGap, minimum)
	r.Files.Version = max(r.Files.Version+recoveryVersionGap, minimum)
	r.Epoch = max(r.Epoch+recoveryEpochGap, minimum)
}

// canFollow reports whether r may replace the committed map of the given version. After a cold start a
// node's cache can be ahead of the group.
func (r *MapRecord) canFollow(version uint64) bool {
	return r.Version == version+1 || r.VersionBeforeRestart >= version
}

// replaceStores records the disk of each given member. The replicas of a disk that was replaced are
// no longer listed, and the target replicas among them get successors on the new disk. An invited
// node becomes a member.
func (r *MapRecord) replaceStores(storeIDs map[ids.NodeID]uint64) {
	r.admitInvitedNodes(storeIDs)
	for _, member := range r.Members {
		storeID, isGiven := storeIDs[ids.NodeID(member.Node)]
		if !isGiven || storeID == member.StoreId {
			continue
		}
		member.StoreId = storeID
		for _, group := range r.iterateGroups() {
			group.replaceReplicaOn(ids.NodeID(member.Node))
		}
	}
}

// replaceReplicaOn stops listing the replica on node, if there is one. A target replica gets a successor there.
func (g *GroupRecord) replaceReplicaOn(node ids.NodeID) {
	isOnNode := func(replica *ReplicaRecord) bool { return replica.Node == uint32(node) }
	g.Departing = slices.DeleteFunc(g.Departing, isOnNode)
	if index := slices.IndexFunc(g.Replicas, isOnNode); index >= 0 {
		g.replaceReplica(index, node)
	}
}

func newGroup(generation uint64, nodes []ids.NodeID) *GroupRecord {
	group := &GroupRecord{Generation: generation, NextIncarnation: 1}
	for _, node := range nodes {
		replica := group.allocateReplica(node)
		group.Replicas = append(group.Replicas, replica)
		group.InitialReplicas = append(group.InitialReplicas, proto.CloneOf(replica))
	}
	return group
}

// newGeneration returns a new, empty group on the nodes of the target replicas.
func (g *GroupRecord) newGeneration(generation uint64) *GroupRecord {
	return newGroup(generation, g.getTargetNodes())
}

func (g *GroupRecord) allocateReplica(node ids.NodeID) *ReplicaRecord {
	g.NextIncarnation++
	return &ReplicaRecord{Node: uint32(node), Incarnation: g.NextIncarnation - 1}
}

// replaceReplica makes a new replica on node the target at index.
func (g *GroupRecord) replaceReplica(index int, node ids.NodeID) {
	g.Replicas[index] = g.allocateReplica(node)
	if g.State == GroupState_GROUP_STATE_STABLE {
		g.State = GroupState_GROUP_STATE_RECONFIGURING
	}
}

// moveReplica is replaceReplica for a replica whose disk still exists. A move to the node of a
// departing replica undoes that replica's move.
func (g *GroupRecord) moveReplica(index int, node ids.NodeID) {
	if returning := slices.IndexFunc(g.Departing, func(replica *ReplicaRecord) bool { return replica.Node == uint32(node) }); returning >= 0 {
		g.Replicas[index], g.Departing[returning] = g.Departing[returning], g.Replicas[index]
		return
	}
	g.Departing = append(g.Departing, g.Replicas[index])
	g.replaceReplica(index, node)
}
