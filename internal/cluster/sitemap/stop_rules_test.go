package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

func TestStopMustLeaveAWriteQuorumOfNodesWithSpace(t *testing.T) {
	const stoppedNode = 1
	for name, test := range map[string]struct {
		nodes, fullNodes []ids.NodeID
		isSafe           bool
	}{
		"no full node":                  {[]ids.NodeID{1, 2, 3}, nil, true},
		"another node is full":          {[]ids.NodeID{1, 2, 3}, []ids.NodeID{3}, false},
		"a substitute has space":        {[]ids.NodeID{1, 2, 3, 4}, []ids.NodeID{3}, true},
		"the stopped node is full":      {[]ids.NodeID{1, 2, 3}, []ids.NodeID{1, 3}, true},
		"a needed substitute must stay": {[]ids.NodeID{2, 3, 4, 1}, []ids.NodeID{3, 4}, false},
	} {
		collected := newReports()
		collected.repliedNodes = test.nodes
		for _, node := range test.nodes {
			collected.addReport(node, &Report{Files: []*FileProgressRecord{{IsCurrent: true}}})
		}
		for _, node := range test.fullNodes {
			collected.addReport(node, &Report{IsDiskFull: true})
		}
		hazard := findFileHazard(0, &placement.FileGroup{Nodes: test.nodes}, stoppedNode, collected)
		require.Equal(t, test.isSafe, hazard == "", "%s: the hazard is %q", name, hazard)
	}
}

func TestStopMustLeaveARaftQuorumOfNodesWithSpace(t *testing.T) {
	const stoppedNode = 1
	for name, test := range map[string]struct {
		voters, fullNodes []ids.NodeID
		isSafe            bool
	}{
		"the full node is no voter":  {[]ids.NodeID{1, 2, 3}, []ids.NodeID{4}, true},
		"another voter is full":      {[]ids.NodeID{1, 2, 3}, []ids.NodeID{3}, false},
		"the stopped node is full":   {[]ids.NodeID{1, 2, 3}, []ids.NodeID{1, 3}, true},
		"one of five voters is full": {[]ids.NodeID{1, 2, 3, 4, 5}, []ids.NodeID{3}, true},
	} {
		isFull, voters := map[ids.NodeID]bool{}, convertNodes[uint32](test.voters)
		for _, node := range test.fullNodes {
			isFull[node] = true
		}
		hazard := findRaftHazard(newGroup(1, test.voters), stoppedNode, &LedGroup{Voters: voters, CurrentVoters: voters}, isFull)
		require.Equal(t, test.isSafe, hazard == "", "%s: the hazard is %q", name, hazard)
	}
}
