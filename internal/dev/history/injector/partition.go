package injector

import (
	"math/rand/v2"

	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
)

// ListPartitions returns the commands of each partition of site, whose nodes are given. Only the last can separate
// two replicas of a shard from the rest of the site. The command "heal" ends them.
func ListPartitions(site string, nodes []string) [][]string {
	const oneWay = " " + devcluster.OneWayFlag
	cutFirstNode := "cut " + nodes[0] + " "
	var twoNodeIsolation []string
	for _, other := range nodes[2:] {
		twoNodeIsolation = append(twoNodeIsolation, cutFirstNode+other, "cut "+nodes[1]+" "+other)
	}
	return [][]string{
		{cutFirstNode + site},
		{cutFirstNode + site, cutFirstNode + history.GetPeerSite(site), cutFirstNode + history.Witness},
		{cutFirstNode + site + oneWay},
		{"cut " + site + " " + nodes[0] + oneWay},
		{cutFirstNode + nodes[1]},
		twoNodeIsolation,
	}
}

func (s *schedule) partitionSite(random *rand.Rand) error {
	site := pickUniform(random, history.Sites...)
	partitions := append(ListPartitions(site, s.shuffleNodes(random, site)), []string{"cut " + site + " " + site})
	return s.applyShared(random, episode{pickUniform(random, partitions...), {"heal"}})
}

func (i *Injector) shuffleNodes(random *rand.Rand, site string) []string {
	var nodes []string
	for _, node := range i.recorder.ListNodes(site) {
		nodes = append(nodes, node.Name)
	}
	random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes
}

// classifyCut returns cut as a history.Partition if both its ends are in one site.
func classifyCut(cut history.Fault) history.Fault {
	for _, site := range history.Sites {
		if includesTarget(site, cut.Target) && includesTarget(site, cut.Peer) {
			if cut.Kind = history.Partition; cut.Target == site {
				cut.Target, cut.Peer = cut.Peer, site
				if cut.IsOneWay {
					cut.Detail = " (inbound)"
				}
			}
		}
	}
	return cut
}
