package sitemap

import (
	"cmp"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

// survey holds the replies of one query to all nodes of the site, the sender included.
type survey struct {
	nodeCount int
	states    map[ids.NodeID]*NodeState
}

func (s survey) isComplete() bool { return len(s.states) == s.nodeCount }

func (s survey) hasAllNodes(nodes []ids.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(node ids.NodeID) bool { return s.states[node] == nil })
}

func (s survey) getHighestMembersVersion() (version uint64) {
	for _, state := range s.states {
		version = max(version, state.MembersVersion)
	}
	return version
}

func (s survey) getStoreIDs() map[ids.NodeID]uint64 {
	storeIDs := make(map[ids.NodeID]uint64, len(s.states))
	for node, state := range s.states {
		storeIDs[node] = state.StoreId
	}
	return storeIDs
}

func (s survey) getHighestBallot() (ballot uint32) {
	for _, state := range s.states {
		ballot = max(ballot, state.PromisedBallot, getBallot(state.MapVersion))
	}
	return ballot
}

// hasAbandonedMap reports whether most of the site may have gone on from an older map than that of node, without passing
// its version. Once one node shows that, the silent ones count too.
// Within one history no map has both a higher placement version than another and no higher version.
func (s survey) hasAbandonedMap(node ids.NodeID) bool {
	own, laterCount := s.states[node], 0
	for _, state := range s.states {
		if state.PlacementVersion > own.GetPlacementVersion() && state.MapVersion <= own.GetMapVersion() {
			laterCount++
		}
	}
	return own.GetPlacementVersion() != 0 && laterCount > 0 && isMajority(laterCount+s.nodeCount-len(s.states), s.nodeCount)
}

// findNewestMap returns the node with the highest version of a map that is not abandoned, or 0 if no node has a map.
func (s survey) findNewestMap() (holder ids.NodeID, version uint64) {
	for node, state := range s.states {
		if state.MapVersion > version && !s.hasAbandonedMap(node) {
			holder, version = node, state.MapVersion
		}
	}
	return holder, version
}

// hasRegisteredMajority reports whether a majority of the site has a disk that is registered under
// bootstrapID. Other disks are empty or obsolete, so their replies prove nothing.
func (s survey) hasRegisteredMajority(bootstrapID uint64) bool {
	count := 0
	for _, state := range s.states {
		if state.IsRegistered && state.BootstrapId == bootstrapID {
			count++
		}
	}
	return isMajority(count, s.nodeCount)
}

// chooseBootstrap returns the bootstrap id that the sender must follow, given that of its own map,
// or 0 if there is none. Ids differ only if a disk from before a wipe of the whole site has returned.
// Any choice is safe, because the replicas of the other bootstraps are quarantined and merged.
func (s survey) chooseBootstrap(ownID uint64) uint64 {
	nodeCounts, mostFrequent := map[uint64]int{}, uint64(0)
	for _, node := range slices.Sorted(maps.Keys(s.states)) {
		if id := s.states[node].BootstrapId; id != 0 {
			if nodeCounts[id]++; nodeCounts[id] > nodeCounts[mostFrequent] {
				mostFrequent = id
			}
		}
	}
	// The sender's own map may have arrived after its reply.
	if ownID == 0 || s.isComplete() && nodeCounts[ownID] > 0 || s.hasRegisteredMajority(mostFrequent) {
		return mostFrequent
	}
	return ownID
}

// allowsBallot reports whether enough nodes have replied. Only the operator can tell that a silent node has no newer map.
func (s survey) allowsBallot(isRecoveryRequested bool) bool {
	return s.isComplete() || isRecoveryRequested && isMajority(len(s.states), s.nodeCount)
}

// maxInitialBallot bounds the random first ballot. Generations derive from ballots, so the replicas of two
// bootstraps of one site ignore each other.
const maxInitialBallot = 1 << 24

func (s survey) chooseBallot(random uint32) uint32 {
	return cmp.Or(s.getHighestBallot(), random%maxInitialBallot) + 1
}

// listUnexplainedDisks returns the nodes that run on an empty disk and may have an intact one elsewhere.
func (s survey) listUnexplainedDisks() (nodes []ids.NodeID) {
	holder, _ := s.findNewestMap()
	for _, node := range slices.Sorted(maps.Keys(s.states)) {
		state := s.states[node]
		// With a map, each shard is judged by itself later. Without one, all shards start empty.
		if !state.IsRegistered && !state.HasBootstrapMarker && (holder == 0 || !state.HasQuarantinedRecords) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// listNodesWithUnknownPast returns nil if any node has a map, or if the nodes with IsPastUnknown are too few for a shard's quorum.
func (s survey) listNodesWithUnknownPast() []ids.NodeID {
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(s.states)), func(node ids.NodeID) bool { return !s.states[node].IsPastUnknown })
	if holder, _ := s.findNewestMap(); holder != 0 || len(nodes) < min(2, s.nodeCount) {
		return nil
	}
	return nodes
}

// selectBootstrap returns the survey without the nodes that have a map of another bootstrap.
func (s survey) selectBootstrap(bootstrapID uint64) survey {
	states := maps.Clone(s.states)
	maps.DeleteFunc(states, func(_ ids.NodeID, state *NodeState) bool {
		return state.BootstrapId != 0 && state.BootstrapId != bootstrapID
	})
	return survey{nodeCount: s.nodeCount, states: states}
}

// initialBootstrapRank is the rank of a node that has found no process unreachable.
const initialBootstrapRank = 1

func (s survey) getHighestBootstrapRank() (rank uint64) {
	for _, state := range s.states {
		rank = max(rank, state.BootstrapRank)
	}
	return rank
}

// listBallotCandidates orders the nodes by id. In an empty site, the rank takes precedence.
func (s survey) listBallotCandidates() []ids.NodeID {
	nodes := slices.Sorted(maps.Keys(s.states))
	if !slices.ContainsFunc(nodes, func(node ids.NodeID) bool { return s.states[node].MapVersion != 0 }) {
		slices.SortStableFunc(nodes, func(a, b ids.NodeID) int { return cmp.Compare(s.states[a].BootstrapRank, s.states[b].BootstrapRank) })
	}
	return nodes
}

// findBallotLeader returns the only node that should start a ballot, or 0: the first unregistered
// candidate, else the first with an unfinished ballot. Any choice would be safe; a single one keeps ballots
// from preempting each other. Each node's own view counts, because only that makes it act.
func (s survey) findBallotLeader() (leader ids.NodeID) {
	for _, node := range s.listBallotCandidates() {
		state := s.states[node]
		if !state.IsRegistered {
			return node
		}
		if leader == 0 && state.PromisedBallot > getBallot(state.MapVersion) {
			leader = node
		}
	}
	return leader
}

type admissionDecision uint8

const (
	admissionWait admissionDecision = iota
	admissionResetDisk
	admissionRegister
	admissionAdmit
)

type admissionInput struct {
	self ids.NodeID
	disk multiraft.DiskState
	// isDiskNew is true if this process has reset the disk, which therefore cannot be behind.
	isDiskNew bool
	// newest is the newest map in survey, or nil.
	newest *MapRecord
	survey survey
	// hasWaitExpired is true once the replies of a majority suffice.
	hasWaitExpired      bool
	isRecoveryRequested bool
}

// decideAdmission decides whether a node that has not yet voted or served may start to.
func decideAdmission(input admissionInput) admissionDecision {
	isRegistered := input.newest.isRegistered(input.self, input.disk.StoreID)
	switch {
	case input.isDiskNew && isRegistered:
		return admissionAdmit
	case input.isDiskNew:
		return admissionRegister
	case !isRegistered:
		return admissionResetDisk
	}
	if input.survey.allowsBallot(input.isRecoveryRequested) || input.hasWaitExpired && input.survey.hasRegisteredMajority(input.newest.BootstrapId) {
		return admissionAdmit
	}
	return admissionWait
}
