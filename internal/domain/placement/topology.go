package placement

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// Location names the failure domains of a node. A node with an empty Host has a host of its own, and a
// host with an empty Rack has a rack of its own.
type Location struct{ Rack, Host string }

// Topology holds the location of each node of a site. All nodes of a host have the same Rack.
type Topology map[ids.NodeID]Location

// domainKey identifies a rack or a host. One field is set.
type domainKey struct {
	rack, host string
	node       ids.NodeID
}

func (t Topology) getHost(node ids.NodeID) domainKey {
	if host := t[node].Host; host != "" {
		return domainKey{host: host}
	}
	return domainKey{node: node}
}

func (t Topology) getRack(node ids.NodeID) domainKey {
	if rack := t[node].Rack; rack != "" {
		return domainKey{rack: rack}
	}
	return t.getHost(node)
}

// overlap counts the nodes of a group that share a failure domain with one other node.
type overlap struct{ sameRackCount, sameHostCount int }

func compareOverlaps(a, b overlap) int {
	return cmp.Or(cmp.Compare(a.sameRackCount, b.sameRackCount), cmp.Compare(a.sameHostCount, b.sameHostCount))
}

// getOverlap does not count node itself.
func (t Topology) getOverlap(node ids.NodeID, group []ids.NodeID) (result overlap) {
	own := t[node]
	if own == (Location{}) {
		return result
	}
	for _, other := range group {
		switch location := t[other]; {
		case other == node:
		case own.Host != "" && own.Host == location.Host:
			result.sameHostCount++
			result.sameRackCount++
		case own.Rack != "" && own.Rack == location.Rack:
			result.sameRackCount++
		}
	}
	return result
}

// HasQuorumOnOneHost reports whether quorumSize nodes of group, and at least two, share a host.
func (t Topology) HasQuorumOnOneHost(group []ids.NodeID, quorumSize int) bool {
	for _, node := range group {
		if t.getOverlap(node, group).sameHostCount+1 >= max(quorumSize, 2) {
			return true
		}
	}
	return false
}

// CanAvoidHostQuorum reports whether groupSize replicas fit on nodes with less than half of them on any host.
func (t Topology) CanAvoidHostQuorum(nodes []ids.NodeID, groupSize int) bool {
	capacity := 0
	for _, hostNodes := range partitionNodes(nodes, t.getHost) {
		capacity += min(len(hostNodes), (groupSize-1)/2)
	}
	return capacity >= groupSize
}

// ChooseGroupSize is GetGroupSize for a site of nodes, unless only a large group would give one host a majority.
func (t Topology) ChooseGroupSize(nodes []ids.NodeID) int {
	size := GetGroupSize(len(nodes))
	if !t.CanAvoidHostQuorum(nodes, size) && t.CanAvoidHostQuorum(nodes, SmallGroupSize) {
		return SmallGroupSize
	}
	return size
}

// CountHosts returns the number of hosts of nodes.
func (t Topology) CountHosts(nodes []ids.NodeID) int { return len(partitionNodes(nodes, t.getHost)) }

// HasHalfInOneRack reports whether at least half of the nodes of group share a rack.
func (t Topology) HasHalfInOneRack(group []ids.NodeID) bool {
	return slices.ContainsFunc(partitionNodes(group, t.getRack), func(nodes []ids.NodeID) bool { return 2*len(nodes) >= len(group) })
}

// CountUsableDomains returns over how many racks and hosts the replicas of a group can be spread on nodes.
func (t Topology) CountUsableDomains(nodes []ids.NodeID) (rackCount, hostCount int) {
	return min(len(partitionNodes(nodes, t.getRack)), FileCopyCount), min(len(partitionNodes(nodes, t.getHost)), FileCopyCount)
}

// partitionNodes returns the nodes of each domain. The domains are in the order of their first nodes, so
// their names do not affect a layout.
func partitionNodes(nodes []ids.NodeID, getDomain func(ids.NodeID) domainKey) (domains [][]ids.NodeID) {
	indexes := map[domainKey]int{}
	for _, node := range nodes {
		key := getDomain(node)
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], domains = len(domains), append(domains, nil)
		}
		domains[indexes[key]] = append(domains[indexes[key]], node)
	}
	return domains
}
