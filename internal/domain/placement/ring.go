package placement

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// ring is a circular array with one slot per replica. Each node, host and rack owns a contiguous
// range. The replicas of a group are groupCount slots apart, so a range of at most groupCount slots
// holds at most one of them, and a node shares groups only with the few nodes at those distances.
type ring struct {
	slots []ids.NodeID
	// owners has each node of slots once, in the same order.
	owners       []ids.NodeID
	groupCount   int
	replicaCount int
}

func newRing(topology Topology, groupCount, replicaCount int) ring {
	nodes := GetSortedNodes(topology)
	var hostsByRack [][][]ids.NodeID
	for _, rackNodes := range partitionNodes(nodes, topology.getRack) {
		hostsByRack = append(hostsByRack, partitionNodes(rackNodes, topology.getHost))
	}

	replicaCount = min(replicaCount, len(nodes))
	maxPerRack, maxPerHost := computeDomainLimits(hostsByRack, replicaCount)
	nodeSlotCounts, hostSlotCounts, rackSlotCounts := map[ids.NodeID]int{}, map[domainKey]int{}, map[domainKey]int{}
	for index, remaining := 0, replicaCount*groupCount; remaining > 0; index++ {
		node := nodes[index%len(nodes)]
		host, rack := topology.getHost(node), topology.getRack(node)
		if nodeSlotCounts[node] < groupCount && hostSlotCounts[host] < maxPerHost*groupCount && rackSlotCounts[rack] < maxPerRack*groupCount {
			nodeSlotCounts[node]++
			hostSlotCounts[host]++
			rackSlotCounts[rack]++
			remaining--
		}
	}

	result := ring{groupCount: groupCount, replicaCount: replicaCount}
	for _, node := range slices.Concat(slices.Concat(hostsByRack...)...) {
		result.slots = append(result.slots, slices.Repeat([]ids.NodeID{node}, nodeSlotCounts[node])...)
	}
	result.owners = slices.Compact(slices.Clone(result.slots))
	return result
}

// computeDomainLimits returns the lowest number of replicas per rack, and then per host, at which a group has
// room for replicaCount replicas. hostsByRack must have that many nodes.
func computeDomainLimits(hostsByRack [][][]ids.NodeID, replicaCount int) (maxPerRack, maxPerHost int) {
	hasRoom := func(maxPerRack, maxPerHost int) bool {
		capacity := 0
		for _, hosts := range hostsByRack {
			rackCapacity := 0
			for _, nodes := range hosts {
				rackCapacity += min(len(nodes), maxPerHost)
			}
			capacity += min(rackCapacity, maxPerRack)
		}
		return capacity >= replicaCount
	}
	for !hasRoom(maxPerRack, replicaCount) {
		maxPerRack++
	}
	for !hasRoom(maxPerRack, maxPerHost) {
		maxPerHost++
	}
	return maxPerRack, maxPerHost
}

// getFirstSlot rotates through the slots of consecutive groups, so that each node is first equally often.
func (r ring) getFirstSlot(group int) int { return group + group%r.replicaCount*r.groupCount }

func (r ring) getReplicaSets() [][]ids.NodeID {
	groups := make([][]ids.NodeID, r.groupCount)
	for group := range groups {
		for index := range r.replicaCount {
			groups[group] = append(groups[group], r.slots[(r.getFirstSlot(group)+index*r.groupCount)%len(r.slots)])
		}
	}
	return groups
}

// findNode returns the first eligible node from slot onwards, or 0.
func (r ring) findNode(slot int, isEligible func(ids.NodeID) bool) ids.NodeID {
	firstIndex := slices.Index(r.owners, r.slots[slot%len(r.slots)])
	for offset := range r.owners {
		if node := r.owners[(firstIndex+offset)%len(r.owners)]; isEligible(node) {
			return node
		}
	}
	return 0
}
