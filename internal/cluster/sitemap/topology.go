package sitemap

import (
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/placement"
)

func (r *MapRecord) getTopology() placement.Topology { return config.NewTopology(r.getRoster().Nodes) }

// CountSingleHostGroups counts the shards and file groups, and the site map, in which the nodes of one host are a write quorum.
// A moving group counts until its writes go to the new nodes.
func (m *Map) CountSingleHostGroups() (count int) {
	topology := m.record.getTopology()
	for _, group := range m.record.iterateGroups() {
		quorumSize := len(group.Replicas)/2 + 1
		if topology.HasQuorumOnOneHost(group.getTargetNodes(), quorumSize) || topology.HasQuorumOnOneHost(group.getNodesBeforeMove(), quorumSize) {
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
