package sitemap

// The map keeps the voters that may have steps which a shard lacks, because moves and new generations replace them.
// The shard's leader asks them for their proofs until it stops waiting, and then removes them from the map.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/multiraft"
)

// ShardTrust is how complete this node's replica of a shard is by its own state.
type ShardTrust uint8

// The values of ShardTrust, from the lowest to the highest.
const (
	// ShardUnconfirmed means that known envelopes may be old copies.
	ShardUnconfirmed ShardTrust = iota
	// ShardAwaitsVoters means that a voter may have envelopes that the state lacks.
	ShardAwaitsVoters
	// ShardIncomplete means that the group is empty, or waits for a merge.
	ShardIncomplete
	ShardComplete
)

// getSmallestQuorumSize allows for a group of voterCount that lacks one voter while that is replaced or added.
func getSmallestQuorumSize(voterCount int) uint32 { return uint32(voterCount+1) / 2 }

func (s *VoterSet) addVoters(voters []multiraft.Member) {
	for _, voter := range voters {
		if !slices.Contains(convertToMembers(s.Voters), voter) {
			s.Voters = append(s.Voters, convertToReplicas([]multiraft.Member{voter})...)
		}
	}
	s.addNodes(getMemberNodes(voters))
}

func (s *VoterSet) addNodes(nodes []ids.NodeID) {
	s.Nodes = slices.Compact(slices.Sorted(slices.Values(append(s.Nodes, convertNodes[uint32](nodes)...))))
}

// isFormerVoter reports whether a shard may depend on the proof of node, which must then stay a member.
func (r *MapRecord) isFormerVoter(node ids.NodeID) bool {
	return slices.ContainsFunc(r.Shards, func(group *GroupRecord) bool {
		return slices.ContainsFunc(group.FormerVoters, func(set *VoterSet) bool { return slices.Contains(set.Nodes, uint32(node)) })
	})
}

// resolveRemovedVoters returns sets, with all members of roster in place of the nodes of a set that has a removed one.
// Such a set comes from a restored map, and the shard had moved to unknown nodes since.
func resolveRemovedVoters(sets []*VoterSet, roster *membership.Roster) (resolved []*VoterSet) {
	for _, set := range sets {
		if countNodesIn(convertNodes[ids.NodeID](set.Nodes), roster.Removed) > 0 {
			set = proto.CloneOf(set)
			set.Nodes = convertNodes[uint32](roster.GetNodeIDs())
		}
		resolved = append(resolved, set)
	}
	return resolved
}

// recordLostVoters returns the set of g's own generation, which is lost. voters may be stale or nil, so all listed nodes count.
func (g *GroupRecord) recordLostVoters(voters []multiraft.Member) *VoterSet {
	index := slices.IndexFunc(g.FormerVoters, func(set *VoterSet) bool { return set.Generation == g.Generation && set.RestartEpoch == 0 })
	if index < 0 {
		index = len(g.FormerVoters)
		g.FormerVoters = append(g.FormerVoters, &VoterSet{Generation: g.Generation, QuorumSize: getSmallestQuorumSize(len(g.Replicas))})
	}
	set := g.FormerVoters[index]
	set.addNodes(g.getNodes())
	set.addVoters(voters)
	return set
}

// markLost makes the nodes quarantine their replicas of g.
func (g *GroupRecord) markLost(voters []multiraft.Member) *VoterSet {
	g.State = GroupState_GROUP_STATE_LOST
	return g.recordLostVoters(voters)
}

// recreateShard returns the empty group that replaces the lost shard id, and modifies lost.
func (input repairInput) recreateShard(id ids.Shard, lost *GroupRecord, generation uint64) *GroupRecord {
	group := newGroup(generation, input.chooseRecreatedNodes(lost))
	// A declaration that this site is destroyed has given up all its disks.
	if !input.peerCoverage.IsDeclaredDestroyed(id) {
		set := lost.recordLostVoters(nil)
		set.ClosedDetachNumber = input.peerCoverage.GetClosedDetachNumber(id)
		set.OutdatedNodes = append(set.OutdatedNodes, convertNodes[uint32](input.replacedOldNodes)...)
		group.FormerVoters = lost.FormerVoters
	}
	return group
}

// collectPeerCoverage sets peerCoverage and replacedOldNodes for the shards that planRepair will re-create.
func (r *repairer) collectPeerCoverage(ctx context.Context, input *repairInput) {
	var shards []ids.Shard
	for id, group := range input.current.iterateGroups() {
		if group.State == GroupState_GROUP_STATE_LOST && input.canRecreateGroup(id) {
			shards = append(shards, ids.Shard(id))
		}
	}
	if len(shards) > 0 {
		input.peerCoverage = r.options.Recovery.CollectCoverage(ctx, shards)
		replies, _ := r.surveyNodes(ctx, input.upNodes, 0) // A silent node is asked for its proof later.
		input.replacedOldNodes = replies.listReplacedOldNodes()
	}
}

// listReplacedOldNodes returns the nodes of release 0.3 that have started without an anchor, which they forget at their next start.
func (s survey) listReplacedOldNodes() (nodes []ids.NodeID) {
	for node, state := range s.states {
		if state.IsPastUnknown && !state.GivesDiskProofs {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// recordPreviousBootstrap takes the first map of a site that may have run before. Any two of its nodes may then have been a quorum.
func (m *Manager) recordPreviousBootstrap(ctx context.Context, record *MapRecord, promises survey) {
	if len(promises.listUnexplainedDisks()) == 0 {
		return
	}
	nodes := slices.DeleteFunc(placement.GetSortedNodes(record.getTopology()), func(node ids.NodeID) bool { return promises.states[node].GetHasBootstrapMarker() })
	coverage := m.options.Recovery.CollectCoverage(ctx, m.listShards())
	for id, group := range record.Shards {
		if coverage.IsDeclaredDestroyed(ids.Shard(id)) {
			continue
		}
		group.FormerVoters = []*VoterSet{{
			Nodes: convertNodes[uint32](nodes), QuorumSize: uint32(min(2, len(record.Members))), ClosedDetachNumber: coverage.GetClosedDetachNumber(ids.Shard(id)),
			OutdatedNodes: convertNodes[uint32](promises.listReplacedOldNodes()),
		}}
	}
}

// findUnrecordedVoters returns the voters of a shard that awaits one of them, or nil if g has the set for which it waits.
func (g *GroupRecord) findUnrecordedVoters(status multiraft.GroupStatus) *VoterSet {
	if slices.ContainsFunc(g.FormerVoters, func(set *VoterSet) bool {
		// Without a cold start, the wait dates from the seeding.
		return status.RestartEpoch == 0 || set.Generation == g.Generation && set.RestartEpoch == status.RestartEpoch
	}) {
		return nil
	}
	set := &VoterSet{Generation: g.Generation, RestartEpoch: status.RestartEpoch, QuorumSize: uint32(len(status.Voters)/2 + 1)}
	set.addVoters(status.Voters)
	return set
}

// updateFormerVoters takes the status and the trust of the leader of g.
func (g *GroupRecord) updateFormerVoters(status multiraft.GroupStatus, trust ShardTrust) (hasChanged bool) {
	switch trust {
	case ShardAwaitsVoters:
		added := g.findUnrecordedVoters(status)
		if added != nil {
			isRepeated := func(set *VoterSet) bool {
				return set.Generation == g.Generation && slices.Equal(convertToMembers(set.Voters), convertToMembers(added.Voters))
			}
			g.FormerVoters = append(slices.DeleteFunc(g.FormerVoters, isRepeated), added)
		}
		return added != nil
	case ShardComplete:
		// A deposed leader knows nothing of a later cold start.
		count := len(g.FormerVoters)
		g.FormerVoters = slices.DeleteFunc(g.FormerVoters, func(set *VoterSet) bool {
			return set.Generation != g.Generation || set.RestartEpoch <= status.RestartEpoch
		})
		return len(g.FormerVoters) < count
	default:
		return false
	}
}

// maintainFormerVoters is the step of a loop. It updates all shards that this node leads in one version of the map.
func (m *Manager) maintainFormerVoters(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	current := m.cache.getRecord()
	var successor *MapRecord
	for group, target := range m.iterateHostedGroups(current) {
		id := group.GetID()
		if id == GroupID || group.GetLeader() != m.self || len(target.FormerVoters) == 0 && target.State == GroupState_GROUP_STATE_STABLE {
			continue
		}
		// The trust is read last, so that it is at least as new as the restart epoch.
		status, err := group.GetStatus(ctx)
		if updated := proto.CloneOf(target); err == nil && status.IsLeader && updated.updateFormerVoters(status, m.options.GetShardTrust(ids.Shard(id))) {
			if successor == nil {
				successor = current.newSuccessor()
			}
			successor.Shards[id] = updated
		}
	}
	if successor != nil {
		if err := m.commitMap(ctx, successor); err != nil {
			m.logger.Debug("the former voters were not committed", "error", err)
		}
	}
	if slices.ContainsFunc(current.Shards, func(group *GroupRecord) bool {
		return len(group.FormerVoters) > 0 || group.State != GroupState_GROUP_STATE_STABLE
	}) {
		return m.getRetryDelay()
	}
	return noTimeout
}

// mustKeepVoters reports whether a change of the voters of shard id would lose evidence. status must be the leader's.
func (m *Manager) mustKeepVoters(id ids.Shard, target *GroupRecord, status multiraft.GroupStatus) bool {
	trust := m.options.GetShardTrust(id)
	// An unconfirmed shard is judged by the disks with which it restarted.
	return trust == ShardUnconfirmed || trust == ShardAwaitsVoters && target.findUnrecordedVoters(status) != nil
}

// JudgeFormerVoters returns what an operator must confirm before shard id may stop waiting for its former voters, and
// the nodes that lack a proof. status is the leader's, and awaitsVoters adds the present voters unless the map has them.
// A replica that a node has quarantined is listed in its quarantine before the call returns.
func (m *Manager) JudgeFormerVoters(ctx context.Context, id ids.Shard, status multiraft.GroupStatus, awaitsVoters bool) (failover.VoterWait, error) {
	record := m.cache.getRecord()
	group, wait := record.Shards[id], failover.VoterWait{}
	sets := group.FormerVoters
	if present := group.findUnrecordedVoters(status); awaitsVoters && present != nil {
		sets = append(slices.Clip(sets), present)
	}
	sets = resolveRemovedVoters(sets, m.getRoster())
	replies, err := m.collectDiskProofs(ctx, record.Version, id, sets)
	for index, set := range sets {
		var proofs []failover.DiskProof
		var unprovenNodes []ids.NodeID
		for _, node := range convertNodes[ids.NodeID](set.Nodes) {
			proof := failover.ProofPending
			if given, hasAnswered := replies[node]; hasAnswered {
				// A node of release 0.3 sends no proof. Its anchor would give this one after the upgrade.
				if proof = failover.ProofUnrefuted; index < len(given) {
					proof = min(failover.DiskProof(given[index]), failover.ProofComplete)
				}
				proof = group.adjustProof(set, node, proof, status)
			}
			if proofs = append(proofs, proof); proof <= failover.ProofDiskLost {
				unprovenNodes = append(unprovenNodes, node)
			} else {
				wait.ProvenNodes = append(wait.ProvenNodes, node)
			}
		}
		if required := failover.DecideRequiredConfirmation(proofs, int(set.QuorumSize)); required > wait.RequiredConfirmation {
			wait.RequiredConfirmation, wait.Nodes = required, unprovenNodes
		}
	}
	return wait, err
}

// adjustProof returns what the proof of node counts for in set, given the status of the leader of g.
func (g *GroupRecord) adjustProof(set *VoterSet, node ids.NodeID, proof failover.DiskProof, status multiraft.GroupStatus) failover.DiskProof {
	index := slices.IndexFunc(status.Current, func(member multiraft.Member) bool { return member.Node == node })
	switch {
	case proof == failover.ProofUnrefuted && slices.Contains(set.OutdatedNodes, uint32(node)):
		return failover.ProofDiskLost
	case set.Generation != g.Generation || !slices.Contains(g.getNodes(), node):
		return proof
	case index < 0:
		// A listed replica that does not replicate may have entries that neither the leader nor a quarantine has.
		return failover.ProofPending
	case proof == failover.ProofDiskLost && slices.Contains(convertToMembers(set.Voters), status.Current[index]):
		// The node lost that disk before it joined this group, or else the cold start has judged the loss.
		return failover.ProofUnrefuted
	default:
		return proof
	}
}

// collectDiskProofs fails unless each live node of sets answers, with replicas that match mapVersion.
func (m *Manager) collectDiskProofs(ctx context.Context, mapVersion uint64, id ids.Shard, sets []*VoterSet) (map[ids.NodeID][]uint32, error) {
	union, proofs := &VoterSet{}, map[ids.NodeID][]uint32{}
	for _, set := range sets {
		union.addNodes(m.selectLiveNodes(convertNodes[ids.NodeID](set.Nodes)))
	}
	payload := encodeMessage(&ReplicaStatesRequest{MapVersion: mapVersion, ProofSets: sets, ProofShard: uint32(id)})
	for reply := range m.callNodes(ctx, convertNodes[ids.NodeID](union.Nodes), methodGetReplicaStates, callTimeout, func(ids.NodeID) []byte { return payload }) {
		var states ReplicaStates
		if err := errors.Join(reply.err, states.UnmarshalVT(reply.payload)); err != nil {
			return nil, fmt.Errorf("ask the former voters of shard %d for their disks: %w", id, err)
		}
		proofs[reply.node] = states.DiskProofs
	}
	return proofs, nil
}

// listDiskProofs returns ReplicaStates.DiskProofs.
func (m *Manager) listDiskProofs(query *ReplicaStatesRequest) (proofs []uint32, err error) {
	if int(query.ProofShard) >= m.options.ShardCount {
		return nil, fmt.Errorf("proof_shard is %d, expected less than %d", query.ProofShard, m.options.ShardCount)
	}
	for _, set := range query.ProofSets {
		proof := m.options.Recovery.GetDiskProof(ids.Shard(query.ProofShard), set.ClosedDetachNumber)
		if countCommon(m.options.Recovery.ListIntactQuarantined(multiraft.GroupID(query.ProofShard), set.Generation), convertToMembers(set.Voters)) > 0 {
			proof = failover.ProofComplete
		}
		proofs = append(proofs, uint32(proof))
	}
	return proofs, nil
}
