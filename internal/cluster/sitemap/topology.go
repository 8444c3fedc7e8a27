package sitemap

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/placement"
)

func (r *MapRecord) getTopology() placement.Topology { return config.NewTopology(r.getRoster().Nodes) }

// CountSingleHostGroups counts the shards and file groups, and the site map, in which the nodes of one host are a write quorum, or half of the voters.
// A moving group counts until its writes go to the new nodes.
func (m *Map) CountSingleHostGroups() (count int) {
	topology := m.record.getTopology()
	for _, group := range m.record.iterateGroups() {
		target, previous := group.getTargetNodes(), group.getNodesBeforeMove()
		if topology.HasQuorumOnOneHost(target, (len(target)+1)/2) || topology.HasQuorumOnOneHost(previous, (len(previous)+1)/2) {
			count++
		}
	}
	for index := range m.files.Groups {
		if topology.HasQuorumOnOneHost(m.files.Groups[index].Nodes, placement.FileWriteQuorum) {
			count++
		}
	}
	return count
}

// CountSingleRackGroups counts the shards, and the site map, that have no majority without one rack. It is 0 at
// a site with fewer than three racks, where no placement avoids that.
func (m *Map) CountSingleRackGroups() (count int) {
	topology := m.record.getTopology()
	if rackCount, _ := topology.CountUsableDomains(m.nodes); rackCount < placement.SmallGroupSize {
		return 0
	}
	for _, group := range m.record.iterateGroups() {
		if topology.HasHalfInOneRack(group.getTargetNodes()) {
			count++
		}
	}
	return count
}

// CountTwoHostGroups counts the shards, and the site map, that have five replicas on fewer hosts, and so no majority without two
// of them. It is 0 at a site with fewer than five hosts, where no placement avoids that.
func (m *Map) CountTwoHostGroups() (count int) {
	topology := m.record.getTopology()
	if topology.CountHosts(m.record.listActiveMembers()) < placement.LargeGroupSize {
		return 0
	}
	for _, group := range m.record.iterateGroups() {
		if nodes := group.getTargetNodes(); len(nodes) == placement.LargeGroupSize && topology.CountHosts(nodes) < len(nodes) {
			count++
		}
	}
	return count
}

// CountUnwritableFileGroups counts the file groups whose preference list has no write quorum of nodes that satisfy isUp.
func (m *Map) CountUnwritableFileGroups(isUp func(ids.NodeID) bool) (count int) {
	for index := range m.files.Groups {
		nodes := m.files.Groups[index].Nodes
		if downNodes := slices.DeleteFunc(slices.Clone(nodes), isUp); len(nodes)-len(downNodes) < placement.GetFileWriteQuorum(len(nodes)) {
			count++
		}
	}
	return count
}
