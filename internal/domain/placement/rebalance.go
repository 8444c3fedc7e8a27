package placement

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// Site is the state of a site's nodes that a plan depends on.
type Site struct {
	Topology Topology
	// Candidates can receive replicas. They are in ascending order.
	Candidates []ids.NodeID
	// Unrouted nodes run, but lack a route. They receive only an evicted replica that no candidate can take with as good a spread.
	Unrouted []ids.NodeID
	// Failed nodes have been down for too long, and Leaving nodes are being decommissioned. Both are
	// evicted: they must give up their replicas. No node is in two lists.
	Failed, Leaving []ids.NodeID
	// HostLossAllowed holds the evicted nodes whose decommission may leave the replicas on fewer hosts.
	HostLossAllowed []ids.NodeID
	// Full nodes have no space for files. They receive a replica only in an eviction that has no other candidate.
	Full []ids.NodeID
	// NeedsLeaderWithSpace moves one replica of each group whose nodes are all in Full.
	NeedsLeaderWithSpace bool
}

// IsEvicted reports whether node is failed or leaving.
func (s Site) IsEvicted(node ids.NodeID) bool {
	return slices.Contains(s.Failed, node) || slices.Contains(s.Leaving, node)
}

// IsFull reports whether node is in Full.
func (s Site) IsFull(node ids.NodeID) bool { return slices.Contains(s.Full, node) }

// ListCandidatesWithSpace returns a new slice.
func (s Site) ListCandidatesWithSpace() []ids.NodeID {
	return slices.DeleteFunc(slices.Clone(s.Candidates), s.IsFull)
}

// IsSettled reports whether every node is a candidate or evicted. Any other node is down and may
// return, so a plan that balanced without it would have to be undone.
func (s Site) IsSettled() bool {
	return len(s.Candidates)+len(s.Failed)+len(s.Leaving) == len(s.Topology)
}

// Move replaces the replica at Index of Group by one on Node.
type Move struct {
	Group, Index int
	Node         ids.NodeID
}

// PlanMoves returns at most limit moves, each in another group for which isMovable is true. groups
// holds the replicas of each group after the moves that are in progress.
//
// Evictions come first, from failed nodes before leaving ones. In a settled site, moves that separate replicas by rack and host follow, and then
// moves from the fullest to the emptiest nodes. Only an eviction can put more replicas in one rack or on one host,
// and only that of a node in HostLossAllowed can give a host a majority. Moves during which a group survives the loss of any rack are preferred.
func PlanMoves(site Site, groups [][]ids.NodeID, isMovable func(group int) bool, limit int) []Move {
	p := &planner{site: site, groups: groups, limit: limit, replicaCounts: map[ids.NodeID]int{}, movableGroups: map[ids.NodeID][]int{}}
	p.isOpen = make([]bool, len(groups))
	for group, nodes := range groups {
		p.isOpen[group] = isMovable(group)
		for _, node := range nodes {
			p.replicaCounts[node]++
			if p.isOpen[group] {
				p.movableGroups[node] = append(p.movableGroups[node], group)
			}
		}
	}
	for _, evicted := range [][]ids.NodeID{site.Failed, site.Leaving} {
		p.replaceReplicas(func(group, index int) bool { return slices.Contains(evicted, groups[group][index]) })
	}
	if site.NeedsLeaderWithSpace {
		p.replaceReplicas(p.canRelieveFullGroup)
	}
	if site.IsSettled() {
		p.replaceReplicas(p.canImproveSpread)
		for hasMoved := true; hasMoved && len(p.moves) < limit; {
			hasMoved = p.balanceOneReplica(false) || p.balanceOneReplica(true)
		}
	}
	return p.moves
}

type planner struct {
	site          Site
	groups        [][]ids.NodeID
	limit         int
	replicaCounts map[ids.NodeID]int
	// movableGroups lists the groups of each node that were open at the start.
	movableGroups map[ids.NodeID][]int
	// isOpen is true for a movable group that has no move yet.
	isOpen []bool
	moves  []Move
}

func (p *planner) addMove(group, index int, node ids.NodeID) {
	p.replicaCounts[p.groups[group][index]]--
	p.replicaCounts[node]++
	p.isOpen[group] = false
	p.moves = append(p.moves, Move{group, index, node})
}

// getOtherReplicas returns the replicas of group without the one at index.
func (p *planner) getOtherReplicas(group, index int) []ids.NodeID {
	return slices.Concat(p.groups[group][:index], p.groups[group][index+1:])
}

// compareSpread is negative if the replica at index of group shares fewer failure domains on node, and positive if more.
func (p *planner) compareSpread(group, index int, node ids.NodeID) int {
	others := p.getOtherReplicas(group, index)
	return compareOverlaps(p.site.Topology.getOverlap(node, others), p.site.Topology.getOverlap(p.groups[group][index], others))
}

// chooseSuccessor returns the best node for the replica at index of group, or 0.
func (p *planner) chooseSuccessor(group, index int) ids.NodeID {
	successor := p.chooseSuccessorAt(p.site, group, index)
	if len(p.site.Unrouted) == 0 || !p.site.IsEvicted(p.groups[group][index]) {
		return successor
	}
	site, others := p.site, p.getOtherReplicas(group, index)
	site.Candidates = site.Unrouted
	unrouted := p.chooseSuccessorAt(site, group, index)
	if successor == 0 || unrouted != 0 && compareOverlaps(site.Topology.getOverlap(unrouted, others), site.Topology.getOverlap(successor, others)) < 0 {
		return unrouted
	}
	return successor
}

// chooseSuccessorAt considers only the candidates of site.
func (p *planner) chooseSuccessorAt(site Site, group, index int) ids.NodeID {
	topology, current, others := p.site.Topology, p.groups[group][index], p.getOtherReplicas(group, index)
	// A host with a majority could acknowledge a write alone, which is worse than a replica that stays down.
	maxOthersOnHost := max(topology.getOverlap(current, others).sameHostCount, len(p.groups[group])/2-1)
	hasHostMajority := topology.HasQuorumOnOneHost(p.groups[group], len(p.groups[group])/2+1)
	if slices.Contains(p.site.HostLossAllowed, current) || hasHostMajority && p.site.IsEvicted(current) {
		maxOthersOnHost = len(others)
	}
	chooseAmong := func(candidates []ids.NodeID) ids.NodeID {
		candidates = slices.DeleteFunc(candidates, func(node ids.NodeID) bool {
			return node == current || topology.getOverlap(node, others).sameHostCount > maxOthersOnHost
		})
		return ChooseAdditionalNode(topology, others, candidates, p.replicaCounts)
	}
	successor := chooseAmong(site.ListCandidatesWithSpace())
	switch {
	case successor == 0 && p.site.IsEvicted(current):
		return chooseAmong(slices.Clone(site.Candidates))
	case successor == 0 || slices.Contains(p.site.Failed, current) || !p.isExposedByMove(group, successor):
		// A failed voter is removed before its successor votes.
		return successor
	}
	alternative := chooseAmong(slices.DeleteFunc(site.ListCandidatesWithSpace(), func(node ids.NodeID) bool { return p.isExposedByMove(group, node) }))
	if alternative != 0 && compareOverlaps(topology.getOverlap(alternative, others), topology.getOverlap(successor, others)) <= 0 {
		return alternative
	}
	return successor
}

// isExposedByMove reports whether one rack has half of the voters of a large group while both node and the departing replica vote.
// A small group on three racks cannot avoid that.
func (p *planner) isExposedByMove(group int, node ids.NodeID) bool {
	return len(p.groups[group]) == LargeGroupSize && 2*(p.site.Topology.getOverlap(node, p.groups[group]).sameRackCount+1) > LargeGroupSize
}

func (p *planner) canImproveSpread(group, index int) bool {
	if p.site.Topology.getOverlap(p.groups[group][index], p.groups[group]) == (overlap{}) {
		return false
	}
	successor := p.chooseSuccessor(group, index)
	return successor != 0 && p.compareSpread(group, index, successor) < 0
}

func (p *planner) canRelieveFullGroup(group, index int) bool {
	if slices.ContainsFunc(p.groups[group], func(node ids.NodeID) bool { return !p.site.IsFull(node) }) {
		return false
	}
	successor := p.chooseSuccessor(group, index)
	return successor != 0 && p.compareSpread(group, index, successor) <= 0
}

// replaceReplicas moves, in each open group, the selected replica on the fullest node.
func (p *planner) replaceReplicas(isSelected func(group, index int) bool) {
	for group, nodes := range p.groups {
		if !p.isOpen[group] || len(p.moves) >= p.limit {
			continue
		}
		chosen := -1
		for index, node := range nodes {
			if isSelected(group, index) && (chosen < 0 || p.replicaCounts[node] > p.replicaCounts[nodes[chosen]]) {
				chosen = index
			}
		}
		if chosen < 0 {
			continue
		}
		if successor := p.chooseSuccessor(group, chosen); successor != 0 {
			p.addMove(group, chosen, successor)
		}
	}
}

// balanceOneReplica moves a replica between the most unequal pair of nodes that allows it.
func (p *planner) balanceOneReplica(mayExpose bool) (hasMoved bool) {
	nodes := slices.Clone(p.site.Candidates)
	slices.SortStableFunc(nodes, func(a, b ids.NodeID) int { return cmp.Compare(p.replicaCounts[a], p.replicaCounts[b]) })
	targets := slices.DeleteFunc(slices.Clone(nodes), p.site.IsFull)
	for _, source := range slices.Backward(nodes) {
		for _, target := range targets {
			if p.replicaCounts[source] <= p.replicaCounts[target]+1 {
				break
			}
			for _, group := range p.movableGroups[source] {
				index := slices.Index(p.groups[group], source)
				if p.isOpen[group] && !slices.Contains(p.groups[group], target) && p.compareSpread(group, index, target) <= 0 && (mayExpose || !p.isExposedByMove(group, target)) {
					p.addMove(group, index, target)
					return true
				}
			}
		}
	}
	return false
}

// ChooseFileNodes returns the preference list of a file group with the given replicas. It keeps the
// substitutes of the list previous that are not evicted and have a host of their own, and adds the least used candidates.
// substituteCounts is updated for the added nodes.
func ChooseFileNodes(site Site, replicas, previous []ids.NodeID, substituteCounts map[ids.NodeID]int) []ids.NodeID {
	nodes := slices.Clone(replicas)
	for _, node := range previous[len(GetReplicas(previous)):] {
		if canSubstitute(site.Topology, node, nodes) && !site.IsEvicted(node) {
			nodes = append(nodes, node)
		}
	}
	for len(nodes) < FileNodeCount {
		candidates := slices.DeleteFunc(slices.Clone(site.Candidates), func(node ids.NodeID) bool { return !canSubstitute(site.Topology, node, nodes) })
		node := ChooseAdditionalNode(site.Topology, nodes, candidates, substituteCounts)
		if node == 0 {
			break
		}
		nodes = append(nodes, node)
		substituteCounts[node]++
	}
	return nodes
}
