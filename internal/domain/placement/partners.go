package placement

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// FindPartnerIndex returns the index in peerNodes of the node through which node sends files to the peer site. That is
// the one with the same number, which stores the same file groups if both sites began with the same layout. Nodes
// without such a partner take the unpaired peer nodes first. Both lists are ascending, and peerNodes is not empty.
func FindPartnerIndex(node ids.NodeID, siteNodes, peerNodes []ids.NodeID) int {
	if index, isPaired := findSameNumber(peerNodes, node); isPaired {
		return index
	}
	rank := 0
	for _, other := range siteNodes {
		if _, isPaired := findSameNumber(peerNodes, other); !isPaired && other < node {
			rank++
		}
	}
	for index, peerNode := range peerNodes {
		if _, isPaired := findSameNumber(siteNodes, peerNode); !isPaired {
			if rank == 0 {
				return index
			}
			rank--
		}
	}
	return rank % len(peerNodes)
}

func findSameNumber(nodes []ids.NodeID, node ids.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(nodes, node, func(a, b ids.NodeID) int { return int(a.GetNumber()) - int(b.GetNumber()) })
}
