package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// newRouteInput describes a site whose last cutCount nodes have no route to the peer site.
func newRouteInput(nodeCount, cutCount int) repairInput {
	input := repairInput{current: &MapRecord{}, reports: newReports()}
	for index := range nodeCount {
		node := ids.NewNodeID(ids.SiteA, uint16(index+1))
		input.current.Members = append(input.current.Members, &MemberRecord{Node: uint32(node)})
		input.upNodes = append(input.upNodes, node)
		input.reports.addReport(node, &Report{IsSiteReachable: []bool{true, index < nodeCount-cutCount, true}})
	}
	input.reports.askedNodes, input.reports.repliedNodes = input.upNodes, input.upNodes
	input.lostRouteNodes = new(Manager).listNodesWithLostRoute(input.reports)
	return input
}

func TestNodeWithALostRouteGetsNoReplica(t *testing.T) {
	for name, test := range map[string]struct{ nodeCount, cutCount, candidateCount int }{
		"three added nodes":      {6, 3, 3},
		"the peer site is gone":  {6, 6, 6},
		"the others are too few": {3, 1, 3},
	} {
		input := newRouteInput(test.nodeCount, test.cutCount)
		require.Equal(t, input.upNodes[:test.candidateCount], input.getSite().Candidates, name)
	}
}

func TestDecommissionMustLeaveHalfOfTheNodesWithRoutes(t *testing.T) {
	input := newRouteInput(6, 3)
	require.ErrorContains(t, input.current.checkRoutesRemain(input.upNodes[0], input.lostRouteNodes), "[a4 a5 a6] have no route")
	require.NoError(t, input.current.checkRoutesRemain(input.upNodes[5], input.lostRouteNodes))
	input = newRouteInput(6, 2)
	require.NoError(t, input.current.checkRoutesRemain(input.upNodes[0], input.lostRouteNodes))
}
