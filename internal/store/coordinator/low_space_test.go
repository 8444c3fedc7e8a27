package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestShardWithoutALeaderThatHasSpaceLacksSpace(t *testing.T) {
	getVoters := func(ids.Shard) []ids.NodeID { return []ids.NodeID{1, 2, 3} }
	for name, test := range map[string]struct {
		fullNodes, lowSpaceNodes []uint32
		isExhausted              bool
	}{
		"all voters are low on space": {[]uint32{1, 2, 3}, []uint32{1, 2, 3}, true},
		"a voter with space can lead": {[]uint32{1, 2}, []uint32{1, 2}, false},
		"every full voter can lead":   {[]uint32{1, 2, 3}, nil, false},
	} {
		site := &Summary{LiveNodes: []uint32{1, 2, 3, 4, 5}, FullNodes: test.fullNodes, LowSpaceNodes: test.lowSpaceNodes}
		require.Equal(t, test.isExhausted, hasExhaustedShards(getVoters, site, 1), name)
	}
}
