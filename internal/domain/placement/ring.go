package placement

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// rackKey identifies a rack by its name, or by its only node if it has no name.
type rackKey struct {
	name string
	node ids.NodeID
}

func getRackKey(racks map[ids.NodeID]string, node ids.NodeID) rackKey {
	if racks[node] == "" {
		return rackKey{node: node}
	}
	return rackKey{name: racks[node]}
}

// ring is a circular array with one slot per replica. Each node, and each rack, owns a contiguous
// range. The replicas of a group are groupCount slots apart, so a range of at most groupCount slots
// holds at most one of them, and a node shares groups only with the few nodes at those distances.
type ring struct {
	slots        []ids.NodeID
	groupCount   int
	replicaCount int
}

func newRing(racks map[ids.NodeID]string, groupCount, replicaCount int) ring {
	nodes := GetSortedNodes(racks)
	var rackOrder []rackKey // by lowest node number, so that rack names do not affect the layout
	rackNodes := map[rackKey][]ids.NodeID{}
	for _, node := range nodes {
		rack := getRackKey(racks, node)
		if rackNodes[rack] == nil {
			rackOrder = append(rackOrder, rack)
		}
		rackNodes[rack] = append(rackNodes[rack], node)
	}

	replicaCount = min(replicaCount, len(nodes))
	maxReplicasPerRack := (replicaCount + len(rackOrder) - 1) / len(rackOrder)
	nodeSlotCounts, rackSlotCounts := map[ids.NodeID]int{}, map[rackKey]int{}
	for index, remaining := 0, replicaCount*groupCount; remaining > 0; index++ {
		node := nodes[index%len(nodes)]
		rack := getRackKey(racks, node)
		if nodeSlotCounts[node] < groupCount && rackSlotCounts[rack] < maxReplicasPerRack*groupCount {
			nodeSlotCounts[node]++
			rackSlotCounts[rack]++
			remaining--
		}
	}

	result := ring{groupCount: groupCount, replicaCount: replicaCount}
	for _, rack := range rackOrder {
		for _, node := range rackNodes[rack] {
			result.slots = append(result.slots, slices.Repeat([]ids.NodeID{node}, nodeSlotCounts[node])...)
		}
	}
	return result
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

// findUnusedNode returns the first node from slot onwards that is not in usedNodes. One must exist.
func (r ring) findUnusedNode(slot int, usedNodes []ids.NodeID) ids.NodeID {
	for slices.Contains(usedNodes, r.slots[slot%len(r.slots)]) {
		slot++
	}
	return r.slots[slot%len(r.slots)]
}
