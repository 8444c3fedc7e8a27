package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestPartnersKeepTheirNumbersAndAreSpreadEvenly(t *testing.T) {
	listNodes := func(site ids.Site, numbers []uint16) (nodes []ids.NodeID) {
		for _, number := range numbers {
			nodes = append(nodes, ids.NewNodeID(site, number))
		}
		return nodes
	}
	for name, test := range map[string]struct{ site, peer, expected []uint16 }{
		"replaced peer node":  {[]uint16{1, 2, 3, 4}, []uint16{1, 3, 4, 5}, []uint16{1, 5, 3, 4}},
		"replaced own node":   {[]uint16{1, 3, 4, 5}, []uint16{1, 2, 3, 4}, []uint16{1, 3, 4, 2}},
		"both sites replaced": {[]uint16{2, 3, 4}, []uint16{2, 3, 4}, []uint16{2, 3, 4}},
		"smaller peer site":   {[]uint16{1, 2, 3, 4, 5, 6}, []uint16{1, 3, 7}, []uint16{1, 7, 3, 1, 3, 7}},
		"larger peer site":    {[]uint16{1, 2}, []uint16{1, 2, 3, 4}, []uint16{1, 2}},
	} {
		siteNodes, peerNodes := listNodes(ids.SiteA, test.site), listNodes(ids.SiteB, test.peer)
		var partners []ids.NodeID
		for _, node := range siteNodes {
			partners = append(partners, peerNodes[FindPartnerIndex(node, siteNodes, peerNodes)])
		}
		require.Equal(t, listNodes(ids.SiteB, test.expected), partners, name)
	}
}
